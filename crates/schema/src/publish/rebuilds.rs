//! Finds the tables that a migration rebuilds by create, copy, drop and rename, and lets each
//! replacement inherit the ids of the table that it replaces.

use super::Mistake;
use super::script::{ScriptEvent, ScriptEventKind};
use super::stages::rules;
use super::storing::Storing;
use super::twins;
use crate::describe::Ids;
use crate::passing;
use crate::plan::{Action, Merge};
use crate::sql::affinity::Affinity;
use crate::sql::copy::{self, CopyStatement, Source};
use crate::sql::definition::ClauseKind::{Check, Collate, Generated, NotNull, PrimaryKey, Unique};
use crate::sql::{Tokens, mentions, quote, same_value, target};
use crate::storage::Storage;
use std::collections::HashMap;
use std::rc::Rc;
use tidewater_model::schema::{Column, ObjectKind, Schema, Table};
use tidewater_model::{ColumnId, TableId, Version};

pub struct Rebuilding {
    /// The events that fill the replacement, and that drop the table.
    pub copy: usize,
    pub drop: usize,
    pub read: CopyStatement,
    /// The replacement's columns that note where each row came from.
    pub origins: Vec<ColumnId>,
    pub merge: Merge,
}

/// Rewrites `events` so that ids last.
pub fn inherit_ids(
    storing: &Storing,
    first: &Schema,
    events: &mut [ScriptEvent],
    ids: &mut Ids,
) -> Vec<Rebuilding> {
    let mut rebuildings = Vec::new();
    for drop in 0..events.len() {
        let history = SchemaHistory { first, events };
        let Some(old) = history.dropped_at(drop).cloned() else { continue };
        let Some((copy, new)) = history.successor(old.id, drop) else { continue };
        let at_copy = |id| events[copy].after.table(id).expect("the copy names it");
        let read = CopyStatement::read(&events[copy].sql, at_copy(old.id), at_copy(new));
        let origins = passing::origins(&old);
        let new = events[drop].after.table(new).expect("it outlives the drop").clone();
        let mut inherited = inherited(&read, &old, &new, &|id| storing.is_known(old.id, id));
        let unchanged = read.sources.iter().filter_map(|(new, source)| match source {
            Source::Plain(id) | Source::Filled(id, _) => {
                (inherited.get(new)?.id == *id).then_some(*id)
            }
            // Older versions read these too, and `protect_casts` sees that they need no other change.
            Source::Cast(id, _) if storing.is_known(old.id, *id) => {
                (inherited.get(new)?.id == *id).then_some(*id)
            }
            _ => None,
        });
        let unchanged = unchanged.collect();
        for sharing in events[drop..].chunk_by_mut(|a, b| Rc::ptr_eq(&a.after, &b.after)) {
            let mut schema = Schema::clone(&sharing[0].after);
            if let Some(table) = schema.tables.iter_mut().find(|table| table.id == new.id) {
                take_ids(table, old.id, &mut inherited, ids);
            }
            let schema = Rc::new(schema);
            for event in sharing {
                event.after = schema.clone();
                if let Some((_, column)) = event.altered.filter(|(table, _)| *table == new.id) {
                    event.altered = Some((old.id, inherited[&column].id));
                }
            }
        }
        let columns =
            new.columns.iter().map(|column| (column.id, inherited[&column.id].id)).collect();
        let merge = Merge { table: old.id, replacement: new.id, columns, unchanged, earlier: None };
        rebuildings.push(Rebuilding { copy, drop, read, origins, merge });
    }
    rebuildings
}

impl Rebuilding {
    /// Whether the replacement gets nothing but the table's own values, just before that is dropped.
    pub fn repeats_rows(&self, events: &[ScriptEvent]) -> bool {
        let exists = |event: &&ScriptEvent| event.after.table(self.merge.replacement).is_some();
        self.drop == self.copy + 1
            && !events[..self.copy].iter().filter(exists).any(ScriptEvent::uses_rows)
            && self.read.sources.iter().all(|(_, source)| matches!(source, Source::Plain(_)))
            && self.read.sources.len() == self.merge.unchanged.len()
    }

    /// The affinity that the copy gives a column, if it does nothing with it but take it along.
    pub fn carries(&self, table: &Table, column: &Column, storage: &Storage) -> Option<Affinity> {
        let mut uses = self.read.sources.iter().filter(|(_, source)| match source {
            Source::Plain(id) | Source::Filled(id, _) | Source::Cast(id, _) => *id == column.id,
            Source::Computed(ids) => ids.contains(&column.id),
            Source::Unknown => true,
        });
        let (Some((new, Source::Plain(_) | Source::Filled(_, _))), None) =
            (uses.next(), uses.next())
        else {
            return None;
        };
        let is_carried = self.merge.table == table.id
            && self.merge.unchanged.contains(&column.id)
            && self.read.filter.is_none()
            && !self.read.in_clauses.contains(&column.id);
        storage.affinity(self.merge.replacement, *new).filter(|_| is_carried)
    }

    /// For each `CAST` of a column that an older version reads, a test that the cast does no more to any
    /// value than the new type would. Such a value can be kept as it was written.
    pub fn protect_casts(&self, schema: &Schema, storage: &Storage) -> Vec<Action> {
        let protect = |(new, source): &(ColumnId, Source)| {
            let Source::Cast(id, to) = source else { return None };
            let is_kept = self.merge.columns.contains(&(*new, *id));
            let table = schema.table(self.merge.table).filter(|_| is_kept)?;
            let column = table.columns.iter().find(|it| it.id == *id)?;
            let affinity = storage.affinity(self.merge.replacement, *new)?;
            let (name, value) = (quote(&table.name), quote(&column.name));
            let [plain, cast] = [value.clone(), format!("CAST({value} AS {to})")]
                .map(|value| format!("({})", affinity.convert(&value)));
            let select = format!("SELECT 1 FROM {name} WHERE NOT {}", same_value(&plain, &cast));
            let cause = format!(
                "the CAST of {}.{} to {to} would lose a value that older versions still read, as when \
                 'abc' becomes 0: UPDATE such values to ones of the new type, or to NULL",
                table.name, column.name
            );
            self.merge.unchanged.contains(id).then_some(Action::Protect { select, cause })
        };
        self.read.sources.iter().filter_map(protect).collect()
    }

    /// Refuses a copy that may lose a row or a value which a live version can see. The storages are those
    /// on either side of the drop.
    pub fn spare_older_versions(
        &self,
        storing: &Storing,
        before: &Storage,
        after: &Storage,
        events: &[ScriptEvent],
    ) -> Result<(), Mistake> {
        let Some(version) = storing.last_to_know(self.merge.table) else { return Ok(()) };
        let event = &events[self.copy];
        let name = |id| &event.after.table(id).expect("the copy names it").name;
        let ignores = event.after.objects.iter().any(|object| {
            object.kind == ObjectKind::Trigger
                && target(&object.sql).eq_ignore_ascii_case(name(self.merge.replacement))
                && says(&object.sql, &["RAISE", "(", "IGNORE"])
        });
        let is_aggregate = matches!(event.kind, ScriptEventKind::Rows { from_nothing: true, .. });
        let others = [
            (is_aggregate, "aggregate"),
            (ignores, "trigger with RAISE(IGNORE)"),
            (
                self.skips_conflicts(event) && self.may_conflict(before, after, events),
                "conflict clause",
            ),
        ];
        let other = others.into_iter().find_map(|(is_so, part)| is_so.then_some(part));
        let Some(part) = self.read.filter.as_deref().or(other) else {
            return self.spare_values(storing, event, version);
        };
        let cause = format!(
            "version {version} is live and could lose rows of {}, as this copy's {part} may leave \
             some out: copy every row and DELETE those that must go, or publish with \
             --retire-before {}",
            name(self.merge.table),
            version.next()
        );
        Err(Mistake { line: Some(event.line), cause })
    }

    /// Refuses a copy that computes new values for a column which a live version reads.
    fn spare_values(
        &self,
        storing: &Storing,
        copy: &ScriptEvent,
        last: Version,
    ) -> Result<(), Mistake> {
        let table = copy.after.table(self.merge.table).expect("the copy names it");
        let overwritten = self.read.sources.iter().find_map(|(new, source)| {
            let (_, id) = self.merge.columns.iter().find(|(there, _)| there == new)?;
            let is_lost = matches!(source, Source::Computed(_)) && storing.is_known(table.id, *id);
            table.columns.iter().find(|column| is_lost && column.id == *id)
        });
        let Some(column) = overwritten else { return Ok(()) };
        let cause = format!(
            "version {last} is live and could lose values of {}.{}, as this copy computes others: \
             copy it as it is and UPDATE it, or publish with --retire-before {}",
            table.name,
            column.name,
            last.next()
        );
        Err(Mistake { line: Some(copy.line), cause })
    }

    /// Whether a row that breaks a constraint is left out, or takes another's place.
    fn skips_conflicts(&self, copy: &ScriptEvent) -> bool {
        let Some(word) = self.read.on_conflict.as_deref() else {
            let table = copy.after.table(self.merge.replacement).expect("the copy names it");
            let tokens = Tokens::new(&table.sql);
            return tokens.all().filter(|at| tokens.follows(*at, &["CONFLICT"])).any(|at| {
                tokens.is(at, "IGNORE") || (tokens.is(at, "REPLACE") && !tokens.is(at - 3, "NULL"))
            });
        };
        matches!(word, "IGNORE" | "REPLACE" | "DO")
    }

    /// Rows that are repeated under the rules that they obey already can break none.
    fn may_conflict(&self, before: &Storage, after: &Storage, events: &[ScriptEvent]) -> bool {
        let kinds = [Check, Collate, Generated, NotNull, PrimaryKey, Unique];
        let (table, had) = (self.merge.table, rules(before, &kinds));
        let (Some(old), Some(heir)) = (before.table(table), after.table(table)) else {
            return true;
        };
        let is_new = |id| old.column(id).is_none();
        let is_harmless = |id| {
            let added = heir.column(id).filter(|_| is_new(id) && !heir.requires(id));
            added.is_some_and(|added| added.clauses.iter().all(|clause| clause.kind == NotNull))
        };
        let tokens = Tokens::new(&events[self.copy].sql);
        !self.repeats_rows(events)
            || tokens.level(tokens.all()).any(|at| tokens.is(at, "JOIN"))
            || rules(after, &kinds).iter().any(|rule| {
                rule.0 == table && !had.contains(rule) && !rule.1.is_some_and(is_harmless)
            })
    }
}

fn says(sql: &str, words: &[&str]) -> bool {
    let tokens = Tokens::new(sql);
    tokens.all().any(|mut at| tokens.eat(&mut at, words))
}

fn take_ids(
    table: &mut Table,
    id: TableId,
    inherited: &mut HashMap<ColumnId, Column>,
    ids: &mut Ids,
) {
    table.id = id;
    for column in &mut table.columns {
        let fresh = || Column { id: ids.new_column(id), ..column.clone() };
        let source = inherited.entry(column.id).or_insert_with(fresh);
        (column.id, column.added_in) = (source.id, source.added_in);
        column.added_default = source.added_default.clone();
    }
    table.primary_key.iter_mut().for_each(|column| *column = inherited[column].id);
}

struct SchemaHistory<'a> {
    first: &'a Schema,
    events: &'a [ScriptEvent],
}

impl SchemaHistory<'_> {
    fn before(&self, at: usize) -> &Schema {
        at.checked_sub(1).map_or(self.first, |last| &*self.events[last].after)
    }

    fn dropped_at(&self, at: usize) -> Option<&Table> {
        let (before, after) = (self.before(at), &self.events[at].after);
        let tables = before.tables.iter().take_while(|_| after.tables.len() < before.tables.len());
        tables.filter(|table| !table.shadow).find(|table| after.table(table.id).is_none())
    }

    /// The inserts before `drop` that fill a new table from `old`, or from a view of it.
    fn copies_of(&self, old: TableId, drop: usize) -> impl Iterator<Item = (usize, TableId)> {
        self.events[..drop].iter().enumerate().filter_map(move |(at, event)| {
            let old = &event.uses_rows().then(|| event.after.table(old))??.name;
            let views = event.after.objects.iter().filter(|it| it.kind == ObjectKind::View);
            let views = views.filter(|view| mentions(&view.sql, old)).map(|view| &view.name);
            let name =
                [old].into_iter().chain(views).find_map(|it| copy::target(&event.sql, it))?;
            let new = event.after.table_named(&name)?;
            let is_new = self.first.table(new.id).is_none()
                && self.events[drop].after.table(new.id).is_some();
            (is_new && !new.shadow).then_some((at, new.id))
        })
    }

    /// The copy by which a dropped table lives on, and the table that it fills.
    fn successor(&self, old: TableId, drop: usize) -> Option<(usize, TableId)> {
        let names: Vec<_> = (0..=drop).filter_map(|at| self.before(at).table(old)).collect();
        self.copy_taking_name(old, drop, &names).or_else(|| self.renaming_copy(old, drop))
    }

    /// Where a table is dropped, after the event at `after`.
    fn drop_of(&self, id: TableId, after: usize) -> Option<usize> {
        let is_drop = |at: &usize| self.dropped_at(*at).is_some_and(|table| table.id == id);
        (after + 1..self.events.len()).find(is_drop)
    }

    /// The copy that amounts to a rename, as Django makes one of a table of links. It is the table's only
    /// copy, and no other table takes its name.
    fn renaming_copy(&self, old: TableId, drop: usize) -> Option<(usize, TableId)> {
        let name = &self.before(drop).table(old)?.name;
        let mut copies = self.copies_of(old, drop);
        let (copy, new) = copies.next().filter(|_| copies.next().is_none())?;
        let after = &self.events[copy].after;
        let (from, to) = (after.table(old)?, after.table(new)?);
        let read = CopyStatement::read(&self.events[copy].sql, from, to);
        let is_copied = |(from, to): (&Column, &Column)| {
            to.generated.is_some() || read.sources.contains(&(to.id, Source::Plain(from.id)))
        };
        let is_whole = read.is_bare
            && twins::definition(from) == twins::definition(to)
            && from.columns.iter().zip(&to.columns).all(is_copied);
        if !is_whole || self.events.last()?.after.table_named(name).is_some() {
            return None;
        }

        let (end, next_copy) = match self.drop_of(new, drop) {
            Some(end) => (end, Some(self.successor(new, end)?.0)),
            None => (self.events.len(), None),
        };
        let is_used = |id, at: usize| {
            let event = &self.events[at];
            event.uses_rows()
                && event.after.table(id).is_some_and(|it| mentions(&event.sql, &it.name))
        };
        let has_dependents = |at| [old, new].map(|id| twins::has_dependents(self.before(at), id));
        let keys = twins::unique_indexes(self.before(end), to);
        let is_rename = (0..end).all(|at| at == copy || Some(at) == next_copy || !is_used(new, at))
            && (copy + 1..drop).all(|at| !is_used(old, at))
            && twins::unique_indexes(self.before(copy), from) == keys
            && twins::unique_indexes(self.first, from).is_subset(&keys)
            && (0..=end).all(|at| has_dependents(at) == [false; 2]);
        is_rename.then_some((copy, new))
    }

    /// The first of the copies whose table takes a name in `like`, or else is copied into one that does.
    fn copy_taking_name(
        &self,
        old: TableId,
        drop: usize,
        like: &[&Table],
    ) -> Option<(usize, TableId)> {
        let is_named = |id| {
            let mut later = self.events[drop..].iter().filter_map(|event| event.after.table(id));
            later.any(|table| like.iter().any(|old| old.name.eq_ignore_ascii_case(&table.name)))
        };
        let passes_on = |id| {
            self.drop_of(id, drop)
                .is_some_and(|drop| self.copy_taking_name(id, drop, like).is_some())
        };
        let copies: Vec<_> = self.copies_of(old, drop).collect();
        let direct = copies.iter().find(|(_, new)| is_named(*new));
        direct.or_else(|| copies.iter().find(|(_, new)| passes_on(*new))).copied()
    }
}

/// The old column that each new one continues: the one that it repeats, or else its namesake if it
/// is computed from that, or no live version reads that. Any other was dropped and added again.
fn inherited(
    copy: &CopyStatement,
    old: &Table,
    new: &Table,
    is_read: &dyn Fn(ColumnId) -> bool,
) -> HashMap<ColumnId, Column> {
    let mut inherited: HashMap<ColumnId, Column> = HashMap::new();
    // The lower, the better a claim.
    let claim = |new: &Column, old: &Column| {
        let is_namesake = new.name.eq_ignore_ascii_case(&old.name);
        match copy.sources.iter().find(|(id, _)| *id == new.id).map(|(_, source)| source) {
            _ if new.generated != old.generated => None,
            Some(Source::Plain(id)) if *id == old.id => Some(if is_namesake { 0 } else { 1 }),
            Some(Source::Filled(id, _)) if *id == old.id => Some(if is_namesake { 2 } else { 3 }),
            Some(Source::Computed(ids)) if ids.contains(&old.id) && is_namesake => Some(2),
            Some(Source::Cast(id, _)) if *id == old.id && is_namesake => Some(2),
            Some(Source::Unknown) if is_namesake => Some(2),
            Some(_) if is_namesake && !is_read(old.id) => Some(4),
            None if is_namesake && new.generated.is_some() => Some(2),
            _ => None,
        }
    };
    for rank in 0..=4 {
        for column in &new.columns {
            let found = old.columns.iter().find(|old| {
                claim(column, old) == Some(rank) && !inherited.values().any(|it| it.id == old.id)
            });
            if let Some(found) = found {
                inherited.entry(column.id).or_insert_with(|| found.clone());
            }
        }
    }
    inherited
}
