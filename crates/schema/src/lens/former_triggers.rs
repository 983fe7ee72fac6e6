//! The triggers that a release had to drop along with a table or column, and that older clients go on
//! firing. That keeps a new column up with the old one after the release that drops the old one. If
//! other triggers kept the old one up with the new, newer clients go on firing those.

use super::Captured;
use crate::App;
use crate::departures::{Place, has};
use crate::effects::{Access, Effects, Triggered, Write, table_of};
use crate::keys::may_drop;
use crate::names::Names;
use crate::plan::Plan;
use crate::publish::mark_triggers;
use crate::sql::{Tokens, cause, mentioned, mentions};
use crate::storage::{Storage, StoredTrigger};
use std::collections::BTreeSet;
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Object, ObjectKind, Schema};
use tidewater_model::{Code, ColumnId, Result, TableId, Version};

/// A trigger of one version that uses something which the next drops.
#[derive(Debug)]
pub struct LastTrigger {
    pub stored: StoredTrigger,
    /// Whether its own table is dropped.
    with_table: bool,
    fired_by: Write,
    access: Access,
    /// The dropped columns that it reads.
    reads: Vec<Place>,
    /// All columns that it may write.
    writes: Vec<Place>,
    writes_only_dropped: bool,
    /// The other tables that triggers for the same write pass its row on to, with how they write them.
    onward: Vec<(TableId, Write)>,
    /// Whether it writes a copy's values back to the dropped original.
    passes_back: bool,
}

/// The triggers of one version, by their places among those that it is the last to have.
pub struct FormerTriggers {
    pub last: Arc<AppVersion>,
    /// Whether the client is newer than that version.
    is_earlier: bool,
    all: Arc<[LastTrigger]>,
    fired: BTreeSet<usize>,
}

impl FormerTriggers {
    /// Those that `client` fires. One former trigger may fire another, as when a column has been
    /// converted twice.
    pub fn all(app: &App, [newest, client]: [&AppVersion; 2]) -> Result<Vec<Self>> {
        let (span, mut found) = (
            Vec::from_iter(app.between(newest.oldest_live.min(client.version), newest.version)),
            Vec::new(),
        );
        for (at, pair) in span.windows(2).enumerate() {
            let all = app.last_triggers([&pair[0], &pair[1]])?;
            if !all.is_empty() {
                let (last, fired) = (pair[0].clone(), BTreeSet::new());
                found.push((
                    Self { is_earlier: last.version < client.version, last, all, fired },
                    &span[at..],
                ));
            }
        }
        let (mut written, mut is_done) = (BTreeSet::<Place>::new(), false);
        while !std::mem::replace(&mut is_done, true) {
            for (Self { last, is_earlier, all, fired }, later) in &mut found {
                for (at, it) in all.iter().enumerate() {
                    let reaches =
                        |place: &Place| has(&client.schema, *place) || written.contains(place);
                    let table = it.stored.table;
                    if fired.contains(&at)
                        || !it.has_its_objects([&last.schema, &newest.schema], &client.schema)
                    {
                        continue;
                    }
                    let has_table = client.schema.table(table).is_some()
                        || written.iter().any(|it| it.0 == table);
                    let fires = match *is_earlier {
                        true => it.passes_back,
                        false if !has_table => false,
                        false if it.writes_only_dropped && it.writes.iter().any(reaches) => true,
                        false => {
                            (it.with_table || it.reads.iter().any(reaches))
                                && !it.is_replaced(later)?
                        }
                    };
                    if fires {
                        fired.insert(at);
                        written.extend(&it.writes);
                        is_done = false;
                    }
                }
            }
        }
        Ok(found.into_iter().map(|it| it.0).filter(|it| !it.fired.is_empty()).collect())
    }

    /// The table of a trigger that passes writes back, and that a migration with these effects would fire.
    pub fn missed_by(&self, effects: &Effects) -> Option<TableId> {
        let mut back = self.fired.iter().map(|at| &self.all[*at]).filter(|_| self.is_earlier);
        let would_fire = |it: &&LastTrigger| {
            let table = it.stored.table;
            let is_key = |id: &ColumnId| {
                self.last.schema.table(table).is_some_and(|it| it.primary_key.contains(id))
            };
            // A statement that copies the original once more leaves the two in step.
            let uses_original =
                |change: &Access| it.writes.iter().any(|place| change.reads.contains(place));
            effects.changes().filter(|change| !uses_original(change)).any(|change| {
                match it.fired_by {
                    Write::Insert => change.inserts.contains(&table),
                    Write::Update => change
                        .updates
                        .intersection(&it.access.reads)
                        .any(|set| set.0 == table && !is_key(&set.1)),
                    Write::Delete => change.deletes.contains(&table),
                }
            })
        };
        back.find(would_fire).map(|it| it.stored.table)
    }

    /// Their templates, with a mark for each name that the client spells otherwise.
    pub fn triggers(&self, client: &Schema) -> Result<Vec<StoredTrigger>> {
        let mut triggers = Vec::from_iter(self.fired.iter().map(|at| self.all[*at].stored.clone()));
        if !self.is_earlier {
            return Ok(triggers);
        }
        // They were marked only for the versions up to their own.
        let names = Names::of(&self.last.schema);
        triggers.iter_mut().for_each(|it| it.template = names.render(&it.template));
        let mut storage = Storage { triggers, ..Storage::default() };
        mark_triggers(&mut storage, &self.last.schema, &[client])?;
        Ok(storage.triggers)
    }
}

impl App {
    /// The triggers of `last` that go with something which `next` drops.
    fn last_triggers(&self, [last, next]: [&AppVersion; 2]) -> Result<Arc<[LastTrigger]>> {
        if let Some(known) = self.known_last_triggers().get(&next.version) {
            return Ok(known.clone());
        }
        let has_any = last.schema.objects.iter().any(|it| it.kind == ObjectKind::Trigger);
        let found = match has_any && self.stored(next.version).is_some_and(|it| may_drop(it)) {
            true => LastTrigger::all(last, &next.schema)?,
            false => Vec::new(),
        };
        crate::sql::effort::end_if_stopped();
        Ok(self.known_last_triggers().entry(next.version).or_insert(found.into()).clone())
    }
}

impl LastTrigger {
    fn all(version: &AppVersion, next: &Schema) -> Result<Vec<Self>> {
        let (last, mut found) = (&version.schema, Vec::new());
        let columns = |table: TableId| {
            last.table(table).into_iter().flat_map(|it| &it.columns).map(move |it| (table, it.id))
        };
        let is_dropped = |place: &Place| !has(next, *place);
        let tables = last.tables.iter().filter(|it| columns(it.id).any(|it| is_dropped(&it)));
        let mut names = Vec::from_iter(tables.map(|it| it.name.to_ascii_lowercase()));
        if names.is_empty() {
            return Ok(found);
        }
        let views = last.objects.iter().filter(|it| it.kind == ObjectKind::View);
        names.extend(views.map(|it| it.name.to_ascii_lowercase()));
        let may_use_one = |it: &&Object| {
            let words = mentioned([&it.sql]);
            it.kind == ObjectKind::Trigger && names.iter().any(|name| words.contains(name))
        };
        let suspects = Vec::from_iter(last.objects.iter().filter(may_use_one));
        if suspects.is_empty() {
            return Ok(found);
        }
        let had = Plan::storage_of(version)?;
        for (object, access) in suspects.iter().zip(accesses(last, &suspects)?) {
            let Some(stored) = had.triggers.iter().find(|it| it.name == object.name) else {
                continue;
            };
            // A virtual table is shared by all versions, so what is dropped of it is gone for all.
            let is_plain = |it: &Place| last.table(it.0).is_some_and(|it| !it.shadow);
            let whole = access.inserts.iter().chain(&access.deletes).flat_map(|it| columns(*it));
            let writes = Vec::from_iter(whole.chain(access.updates.iter().copied()));
            let reads = access
                .reads
                .iter()
                .filter(|it| is_plain(it) && is_dropped(it) && !writes.is_empty());
            let trigger = Self {
                stored: stored.clone(),
                with_table: next.table(stored.table).is_none(),
                fired_by: Write::firing(&object.sql),
                reads: reads.copied().filter(|_| !next.objects.contains(object)).collect(),
                writes_only_dropped: !writes.is_empty()
                    && writes.iter().all(|it| is_plain(it) && is_dropped(it)),
                writes,
                access,
                onward: Vec::new(),
                passes_back: false,
            };
            if trigger.with_table || trigger.writes_only_dropped || !trigger.reads.is_empty() {
                found.push(trigger);
            }
        }
        for at in 0..found.len() {
            (found[at].onward, found[at].passes_back) =
                (found[at].onward(&found), found[at].passes_back(&found));
        }
        Ok(found)
    }

    fn onward(&self, all: &[Self]) -> Vec<(TableId, Write)> {
        let mut onward = Vec::new();
        for Self { access, .. } in all
            .iter()
            .filter(|it| (it.stored.table, it.fired_by) == (self.stored.table, self.fired_by))
        {
            onward.extend(access.inserts.iter().map(|it| (*it, Write::Insert)));
            onward.extend(access.updates.iter().map(|it| (it.0, Write::Update)));
            onward.extend(access.deletes.iter().map(|it| (*it, Write::Delete)));
        }
        onward.retain(|it| it.0 != self.stored.table);
        onward
    }

    fn passes_back(&self, all: &[Self]) -> bool {
        let feeds =
            |one: &Self, other: &Self| one.writes.iter().any(|it| other.access.reads.contains(it));
        let mut forward = all.iter().filter(|it| !it.writes_only_dropped);
        self.writes_only_dropped
            && !self.with_table
            && forward.any(|it| feeds(it, self) && feeds(self, it))
    }

    /// Whether a newer trigger does its work, which would otherwise be done twice. That one may be on
    /// its table, or on one that its row is passed on to. `span` runs from its own version to the newest.
    fn is_replaced(&self, span: &[Arc<AppVersion>]) -> Result<bool> {
        let own = self.stored.table;
        for (at, pair) in span.windows(2).enumerate() {
            let (before, after) = (&pair[0].schema, &pair[1].schema);
            let rival = |it| {
                let fired = (table_of(after, it)?.id, Write::firing(&it.sql));
                // A later release may merge two tables that it splits rows between.
                let is_onward =
                    self.onward.contains(&fired) && (at == 0 || !self.access.writes(fired.0));
                let is_fired = fired == (own, self.fired_by) || is_onward;
                (is_fired && !before.objects.contains(it)).then_some((it, fired.0))
            };
            let (rivals, tables): (Vec<&Object>, Vec<_>) =
                after.objects.iter().filter_map(rival).unzip();
            if accesses(after, &rivals)?.iter().zip(tables).any(|(new, on)| self.overlaps(new, on))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether it writes what a trigger on this table does. To set a column of that table's row twice
    /// does no harm, unless it is a running count.
    fn overlaps(&self, new: &Access, on: TableId) -> bool {
        let shares_rows = |it: TableId| {
            let adds_or_removes =
                |of: &Access| of.inserts.contains(&it) || of.deletes.contains(&it);
            it != on && new.writes(it) && (adds_or_removes(new) || adds_or_removes(&self.access))
        };
        let mut columns = new.updates.intersection(&self.access.updates);
        self.access.written().any(shares_rows) || columns.any(|it| it.0 != on || self.accumulates())
    }

    /// Whether it sets a column from that column's own value.
    fn accumulates(&self) -> bool {
        let tokens = Tokens::new(&self.stored.template);
        let lists = tokens.all().filter(|at| tokens.follows(*at, &["SET"]));
        let lists =
            lists.map(|at| tokens.until(at, |at| tokens.is_any(at, &["WHERE", "FROM", ";"])));
        lists.flat_map(|list| tokens.list(list)).any(|item| {
            let column = tokens.name(item.start);
            item.skip(1).any(|at| {
                tokens.names(at, &column)
                    && !tokens.names(at - 2, "new")
                    && !tokens.names(at - 2, "excluded")
            })
        })
    }

    /// Whether the client has the trigger's views. A virtual table is shared by all versions, so once
    /// another table has the name of the trigger's, its rows are that one's.
    fn has_its_objects(&self, [last, newest]: [&Schema; 2], client: &Schema) -> bool {
        let Some(table) = last.table(self.stored.table) else { return false };
        let is_replaced = newest.table_named(&table.name).is_some_and(|it| it.id != table.id);
        let mut used = last.objects.iter().filter(|it| mentions(&self.stored.template, &it.name));
        used.all(|object| match object.kind {
            ObjectKind::View => client.objects.iter().any(|it| it.name == object.name),
            ObjectKind::VirtualTable => !is_replaced,
            _ => true,
        })
    }
}

/// What each of a schema's triggers does by itself. One that is on a view, or that SQLite can't
/// compile, does nothing.
fn accesses(schema: &Schema, triggers: &[&Object]) -> Result<Vec<Access>> {
    if triggers.is_empty() {
        return Ok(Vec::new());
    }
    let tables = Vec::from_iter(schema.tables.iter().map(Captured::from));
    let triggered = Triggered::without_triggers(schema, &tables)
        .map_err(|error| Code::Unavailable.error(cause(&error)))?;
    let access = |it: &&Object| triggered.by_trigger(table_of(schema, it)?, it, |_| true).ok();
    Ok(triggers.iter().map(|it| access(it).unwrap_or_default()).collect())
}

/// By the version that drops them.
pub type LastTriggers = std::collections::BTreeMap<Version, Arc<[LastTrigger]>>;
