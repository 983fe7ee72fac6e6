//! Marks a client's triggers, so that its `REPLACE` of a row does to what the client can't see as its
//! `UPDATE` would. [`tidewater_sqlite::replacing`] acts on the marks.
//!
//! So the triggers for updates write what is unseen, and those for inserts don't. What the client does see is
//! still written as for an insert, as in SQLite. A trigger that writes both is split into parts.

mod removals;
mod steps;

use crate::effects::Write;
use crate::keys::{ForeignKey, OnDelete};
use crate::names::{HIDDEN, Names};
use crate::sql::trigger::TriggerText;
use crate::sql::{Edits, Tokens, commas, literal, quote};
use crate::storage::{Storage, StoredTable, TreeKey};
use crate::text::Entry;
use removals::{Removals, triggers_on};
use std::collections::BTreeSet;
use steps::starting_with;
use tidewater_model::ColumnId;
use tidewater_model::planted::planted;
use tidewater_model::schema::Schema;
use tidewater_sqlite::clients::FORMER_TRIGGER;
use tidewater_sqlite::replacing::{
    BEFORE_DELETE, OnReplace, PART, REFILLS, SAVES, UNLESS_RECURSIVE, WRITES_UNSEEN, sparing,
};

/// A table in lower case, with a column unless the whole of it is meant.
type Target = (String, Option<String>);

/// Changes and adds to the triggers among a client's entries. `had` is the storage of the client's own version.
pub fn mark(
    entries: &mut Vec<Entry>,
    [storage, had]: [&Storage; 2],
    [newest, client]: [&Schema; 2],
) {
    let has_former = || entries.iter().any(|it| it.name.starts_with(FORMER_TRIGGER));
    if std::ptr::eq(newest, client) && !has_former() || planted("replace-is-no-save") {
        return;
    }
    let (names, known) = (Names::of(client), Vec::from_iter(ForeignKey::all(had)));
    let is_known = |key: &ForeignKey| {
        known
            .iter()
            .any(|it| it.joins_as(key) && it.acts_on_delete() && it.on_delete() == key.on_delete())
    };
    let keys =
        Vec::from_iter(ForeignKey::all(storage).filter(|it| it.acts_on_delete() && !is_known(it)));
    let (declared, mut parts, mut added) = (entries.clone(), Vec::new(), Vec::new());
    for stored in &storage.tables {
        let table = Table { stored, name: names.table(stored.id), storage, names: &names, client };
        let triggers = table.judge(&declared);
        let Removals { mut marks, guard, is_whole } = table.removals(&declared, &triggers);
        marks.extend(triggers.iter().filter_map(|it| Some((it.at, it.mark(&triggers)?))));
        for it in &triggers {
            let fills = |table| it.filled.contains(&names.table(table).to_ascii_lowercase());
            let refills =
                |key: &ForeignKey| fills(key.child) || is_filled_by_parent(key, &declared, &names);
            if keys.iter().any(|it| it.parent != it.child && fills(it.parent) && refills(it)) {
                add_mark(&mut entries[it.at], REFILLS);
            }
            if !it.targets.is_empty() {
                add_mark(&mut entries[it.at], WRITES_UNSEEN);
            }
        }
        let keys = Vec::from_iter(keys.iter().filter(|it| it.parent == stored.id));
        if marks.is_empty() && keys.is_empty() && guard.is_none() {
            continue;
        }
        for (at, mark) in marks {
            let judged = triggers.iter().find(|it| it.at == at).expect("it was judged");
            parts.extend(table.give_mark(&mut entries[at], judged, mark).map(|it| (at, it)));
        }
        let saves = format!("{SAVES}{}{}", stored.id, if is_whole { "" } else { UNLESS_RECURSIVE });
        added.push(table.marker(saves));
        added.extend(guard.into_iter().chain(table.keeping_children(keys, &declared, &triggers)));
    }
    // Each fires in the place of the trigger that it is a part of.
    parts.sort_by_key(|it| it.0);
    parts.into_iter().rev().for_each(|(at, part)| entries.insert(at, part));
    entries.extend(added);
}

/// Whether a trigger on a key's parent inserts its children.
fn is_filled_by_parent(key: &ForeignKey, entries: &[Entry], names: &Names) -> bool {
    let (parent, child) = (names.table(key.parent), names.table(key.child));
    let triggers = triggers_on(entries, &parent).filter(|it| it.1.fired_by == Write::Insert);
    let mut targets = triggers.flat_map(|it| it.1.steps).filter_map(|it| it.target);
    targets.any(|(write, table)| write == Write::Insert && table.eq_ignore_ascii_case(&child))
}

fn add_mark(trigger: &mut Entry, mark: &str) {
    trigger.name += mark;
    let tokens = Tokens::new(&trigger.sql);
    let mut edits = Edits::new(&tokens);
    edits.replace(2..3, format!(" {} ", quote(&trigger.name)));
    trigger.sql = edits.apply(tokens.all());
}

/// What one of a table's triggers writes.
struct Judged {
    /// Its place among the entries.
    at: usize,
    fired_by: Write,
    is_after: bool,
    /// Those that the client can't see.
    targets: BTreeSet<Target>,
    /// Whether it also writes what the client sees.
    is_seen: bool,
    /// The tables that it inserts into.
    filled: BTreeSet<String>,
    /// Whether it may take a save for an update. Every trigger that writes one of its tables must.
    may_save: bool,
    /// Whether all its targets are in its own table.
    is_own: bool,
    /// Whether it sets hidden columns of its own table, and either nothing else or from its other columns.
    derives: bool,
    /// Whether it only puts the row's values in the place of what a search index or a copy had of it.
    refreshes: bool,
    /// Whether it makes the hidden columns that it sets from the row's key alone.
    follows_key: bool,
}

impl Judged {
    /// `None` for a delete's trigger, which [`Table::removals`] marks.
    fn mark(&self, all: &[Self]) -> Option<OnReplace> {
        let takes_over = |it: &Self| {
            it.fired_by == Write::Update && it.may_save && !it.targets.is_disjoint(&self.targets)
        };
        let shares =
            |it: &Self| it.fired_by != Write::Insert && !it.targets.is_disjoint(&self.targets);
        match self.fired_by {
            Write::Delete => None,
            Write::Update if self.derives => Some(OnReplace::Derives),
            Write::Update => self.may_save.then_some(OnReplace::TakesSaves),
            Write::Insert if self.may_save && self.is_own => {
                let is_for_each_key = self.follows_key && !all.iter().any(shares);
                Some(if is_for_each_key { OnReplace::SkipsSaves } else { OnReplace::Skips })
            }
            // An app that only ever saves by `REPLACE` needs no trigger for updates.
            Write::Insert if self.may_save && (!self.refreshes || all.iter().any(takes_over)) => {
                Some(OnReplace::SkipsSaves)
            }
            Write::Insert => self.is_unseen().then_some(OnReplace::IsUnseen),
        }
    }

    /// Whether it runs after the write, and writes only what the client can't see.
    fn is_unseen(&self) -> bool {
        self.is_after && !self.is_seen && !self.targets.is_empty()
    }
}

struct Table<'a> {
    stored: &'a StoredTable,
    name: String,
    storage: &'a Storage,
    names: &'a Names,
    client: &'a Schema,
}

impl Table<'_> {
    fn judge(&self, entries: &[Entry]) -> Vec<Judged> {
        let own = triggers_on(entries, &self.name);
        let mut all = Vec::from_iter(own.map(|(at, it)| self.judge_one(at, &it)));
        for _ in 0..all.len() {
            let others = all.iter().filter(|it| !it.may_save && it.fired_by != Write::Delete);
            let others = others.flat_map(|it| &it.targets);
            let taken = BTreeSet::from_iter(others.filter(|it| !self.is_named(&it.0)).cloned());
            all.iter_mut().for_each(|it| it.may_save &= it.targets.is_disjoint(&taken));
        }
        all
    }

    fn judge_one(&self, at: usize, trigger: &TriggerText) -> Judged {
        let (tokens, mut targets) = (&trigger.tokens, BTreeSet::new());
        let (mut is_seen, mut computes, mut filled) = (false, false, BTreeSet::new());
        let mut only_replaces = true;
        for step in &trigger.steps {
            let Some((write, table)) = &step.target else { continue };
            filled.extend((*write == Write::Insert).then(|| table.to_ascii_lowercase()));
            if self.is_unseen(table, None) {
                targets.insert((table.to_ascii_lowercase(), None));
                only_replaces &=
                    self.named(table).is_none_or(|it| self.overwrites(trigger, step, &it));
                continue;
            }
            is_seen |= *write != Write::Update;
            for (columns, span) in step.assignments.iter().filter(|_| *write == Write::Update) {
                let (hidden, seen): (Vec<_>, Vec<_>) =
                    columns.iter().partition(|it| it.starts_with(HIDDEN));
                let is_input = |at| {
                    self.is_value(tokens, at) && !columns.iter().any(|it| tokens.names(at, it))
                };
                is_seen |= !seen.is_empty();
                only_replaces &= hidden.is_empty();
                computes |=
                    self.is_named(table) && !hidden.is_empty() && span.clone().any(is_input);
                let target = |it: &String| (table.to_ascii_lowercase(), Some(it.clone()));
                targets.extend(hidden.into_iter().map(target));
            }
        }
        let of_row =
            || tokens.all().filter(|at| tokens.follows(*at, &["."]) && is_row(tokens, at - 2));
        // A save gives such a row another rowid.
        let needs_rowid = self.stored.key == TreeKey::Rowid
            && of_row().any(|at| ["rowid", "_rowid_", "oid"].iter().any(|it| tokens.names(at, it)));
        let follows = trigger.is_after && !targets.is_empty();
        let is_own = follows && targets.iter().all(|it| self.is_named(&it.0));
        Judged {
            at,
            fired_by: trigger.fired_by,
            is_after: trigger.is_after,
            may_save: is_own || follows && !needs_rowid,
            is_own,
            derives: is_own || computes,
            refreshes: only_replaces && of_row().any(|at| self.is_value(tokens, at)),
            follows_key: self.computes_from_key(trigger),
            is_seen,
            targets,
            filled,
        }
    }

    /// Whether the client lacks another table, or else a column.
    fn is_unseen(&self, table: &str, column: Option<&str>) -> bool {
        !self.is_named(table) && !self.client_has(table)
            || column.is_some_and(|it| it.starts_with(HIDDEN))
    }

    /// Marks a trigger, or else the part of it that a `REPLACE` fires in its place. It returns any such part.
    fn give_mark(&self, trigger: &mut Entry, judged: &Judged, mark: OnReplace) -> Option<Entry> {
        let part = |trigger: &Entry, is_unseen| {
            let keeps =
                |table: &str, column: Option<&str>| self.is_unseen(table, column) == is_unseen;
            let sql = TriggerText::read(&trigger.sql).only_with_tests(keeps)?;
            let mut part = Entry { sql, ..trigger.clone() };
            add_mark(&mut part, PART);
            Some(part)
        };
        let updates_own_table = judged.targets.iter().any(|it| self.is_named(&it.0));
        if judged.fired_by == Write::Update && (judged.is_seen || updates_own_table) {
            let mut part = part(trigger, true)?;
            if self.reads_seen_step(&trigger.sql) {
                part.sql = starting_with(&part.sql, &self.refusal_to_split());
            }
            add_mark(&mut part, mark.mark());
            return Some(part);
        }
        add_mark(trigger, mark.mark());
        if let Some(step) = self.reading_key().filter(|_| judged.fired_by == Write::Delete) {
            trigger.sql = starting_with(&trigger.sql, &step);
        }
        if judged.is_seen {
            return part(trigger, false);
        }
        // A trigger that is left out still checks the row.
        let is_left_out = matches!(mark, OnReplace::Skips | OnReplace::SkipsSaves);
        (judged.fired_by == Write::Insert && is_left_out).then_some(())?;
        let mut tests = Entry { sql: Self::only_tests(&trigger.sql, judged)?, ..trigger.clone() };
        add_mark(&mut tests, PART);
        Some(tests)
    }

    /// The triggers that keep a row's children by these keys, which the client lacks.
    fn keeping_children(
        &self,
        mut keys: Vec<&ForeignKey>,
        entries: &[Entry],
        triggers: &[Judged],
    ) -> Vec<Entry> {
        let name = |key: &&ForeignKey| {
            let columns = key.columns.iter().map(|it| self.names.column(key.child, *it));
            sparing([self.name.clone(), self.names.table(key.child)].into_iter().chain(columns))
        };
        let names = BTreeSet::from_iter(keys.iter().map(name));
        let mut added = Vec::from_iter(names.into_iter().map(|it| self.marker(it)));
        let child = |key: &ForeignKey| self.names.table(key.child).to_ascii_lowercase();
        // A trigger that a save fires would add its children again, beside the old ones.
        let is_refilled = |key: &&ForeignKey| {
            let mut fired = triggers.iter().filter(|it| {
                it.fired_by == Write::Insert && it.mark(triggers) != Some(OnReplace::SkipsSaves)
            });
            key.on_delete() == OnDelete::Cascade
                && self.storage.table(key.child).is_some_and(|it| it.primary_key != key.columns)
                && fired.any(|it| !it.may_save && it.filled.contains(&child(key)))
        };
        let refilled = Vec::from_iter(keys.extract_if(.., |it| is_refilled(it)));
        keys.retain(|it| {
            it.on_delete() != OnDelete::Refuse && !self.is_remade(&child(it), entries, triggers)
        });
        if !keys.is_empty() || !refilled.is_empty() {
            added.push(self.before_delete(&keys, &refilled));
        }
        added
    }

    /// A trigger that nothing fires.
    fn marker(&self, name: String) -> Entry {
        self.trigger(name, "AFTER INSERT", "SELECT 1;")
    }

    /// Any of the stored tables.
    fn named(&self, name: &str) -> Option<Self> {
        let mut all = self.storage.tables.iter().map(|it| (it, self.names.table(it.id)));
        let (stored, name) = all.find(|it| it.1.eq_ignore_ascii_case(name))?;
        Some(Self { stored, name, ..*self })
    }

    fn is_named(&self, name: &str) -> bool {
        self.name.eq_ignore_ascii_case(name)
    }

    fn client_has(&self, name: &str) -> bool {
        self.client.table_named(name).is_some()
            || self.client.objects.iter().any(|it| it.name.eq_ignore_ascii_case(name))
    }

    /// Whether a token names one of the table's columns outside its primary key.
    fn is_value(&self, tokens: &Tokens, at: usize) -> bool {
        let (table, name) = (self.stored, tokens.name(at));
        let mut values = table.columns.iter().filter(|it| !table.primary_key.contains(&it.id));
        !tokens.is_literal(at)
            && values.any(|it| self.names.column(table.id, it.id).eq_ignore_ascii_case(&name))
    }

    /// Refuses a `REPLACE` that would take the children of these `keys` from a row by giving that another key,
    /// and deletes those that are `refilled`.
    fn before_delete(&self, keys: &[&ForeignKey], refilled: &[&ForeignKey]) -> Entry {
        let column = |table, id| quote(&self.names.column(table, id));
        let children = |key: &ForeignKey| {
            format!(
                "FROM {} WHERE ({}) = ({})",
                quote(&self.names.table(key.child)),
                commas(
                    key.parent_columns.iter().map(|it| format!("OLD.{}", column(key.parent, *it)))
                ),
                commas(key.columns.iter().map(|it| column(key.child, *it)))
            )
        };
        let tests = keys
            .iter()
            .map(|it| self.refusal(&it.parent_columns, &format!("SELECT 1 {}", children(it))));
        let body = String::from_iter(
            tests.chain(refilled.iter().map(|it| format!("DELETE {}; ", children(it)))),
        );
        let listed = keys.iter().chain(refilled).flat_map(|it| &it.parent_columns);
        let listed = BTreeSet::from_iter(listed.map(|it| column(self.stored.id, *it)));
        let name = format!("{BEFORE_DELETE}{}", self.stored.id);
        self.trigger(name, &format!("AFTER UPDATE OF {}", commas(listed)), &body)
    }

    /// The statement that fails a `REPLACE` if that changes this key, and the query finds some `rows`.
    fn refusal(&self, key: &[ColumnId], rows: &str) -> String {
        let key =
            Vec::from_iter(key.iter().map(|it| quote(&self.names.column(self.stored.id, *it))));
        let changed = key.iter().map(|it| format!("OLD.{it} IS NOT NEW.{it} COLLATE BINARY"));
        let message = literal(&format!(
            "this REPLACE would give a row of {} another {}, and so part it from rows that another \
             schema version has added: keep that value, or use an upsert",
            self.name,
            commas(&key)
        ));
        let changed = Vec::from_iter(changed).join(" OR ");
        format!("SELECT RAISE(ABORT, {message}) WHERE ({changed}) AND EXISTS ({rows}); ")
    }

    fn trigger(&self, name: String, event: &str, body: &str) -> Entry {
        let sql = format!(
            "CREATE TRIGGER {} {event} ON {} BEGIN {body} END",
            quote(&name),
            quote(&self.name)
        );
        let table_name = self.name.clone();
        Entry { kind: "trigger", name, table_name, sql, table: None, columns: Vec::new() }
    }
}

fn is_row(tokens: &Tokens, at: usize) -> bool {
    tokens.names(at, "new") || tokens.names(at, "old")
}
