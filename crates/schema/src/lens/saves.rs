//! Marks a client's triggers, so that its `REPLACE` of a row does to what the client can't see as its
//! `UPDATE` would. [`tidewater_sqlite::replacing`] acts on the marks.
//!
//! The triggers that write what the client does see still take it for an insert, as in SQLite.

use crate::effects::Write;
use crate::keys::{ForeignKey, OnDelete};
use crate::names::{HIDDEN, Names};
use crate::sql::insert::Insert;
use crate::sql::trigger::TriggerText;
use crate::sql::{Edits, Tokens, commas, literal, quote};
use crate::storage::{Storage, StoredTable, TreeKey};
use crate::text::Entry;
use std::collections::BTreeSet;
use tidewater_model::planted::planted;
use tidewater_model::schema::Schema;
use tidewater_sqlite::clients::FORMER_TRIGGER;
use tidewater_sqlite::replacing::{BEFORE_REPLACE, OnReplace, SAVES};

/// A table in lower case, with a column unless the whole of it is meant.
type Target = (String, Option<String>);

/// Changes and adds to the triggers among a client's entries.
pub fn mark(entries: &mut Vec<Entry>, storage: &Storage, [newest, client]: [&Schema; 2]) {
    let has_former = || entries.iter().any(|it| it.name.starts_with(FORMER_TRIGGER));
    if std::ptr::eq(newest, client) && !has_former() || planted("replace-is-no-save") {
        return;
    }
    let names = Names::of(client);
    let keys =
        ForeignKey::all(storage).filter(|it| it.is_dropped_in(client) && it.acts_on_delete());
    let keys = Vec::from_iter(keys);
    for stored in &storage.tables {
        let table = Table { stored, name: names.table(stored.id), names: &names, client };
        let triggers = table.judge(entries);
        let marks =
            Vec::from_iter(triggers.iter().filter_map(|it| Some((it.at, it.mark(&triggers)?))));
        let mut keys = Vec::from_iter(keys.iter().filter(|it| it.parent == stored.id));
        if marks.is_empty() && keys.is_empty() {
            continue;
        }
        marks.into_iter().for_each(|(at, mark)| add_mark(&mut entries[at], mark));
        entries.push(table.trigger(format!("{SAVES}{}", stored.id), "AFTER INSERT", "SELECT 1;"));
        // A trigger that a save fires would add its children again, beside the old ones.
        let is_refilled = |key: &&ForeignKey| {
            let mut fired = triggers.iter().filter(|it| {
                it.fired_by == Write::Insert && it.mark(&triggers) != Some(OnReplace::SkipsSaves)
            });
            key.on_delete() == OnDelete::Cascade
                && storage.table(key.child).is_some_and(|it| it.primary_key != key.columns)
                && fired.any(|it| it.filled.contains(&names.table(key.child)))
        };
        let refilled = Vec::from_iter(keys.extract_if(.., |it| is_refilled(it)));
        // Triggers make the rows of a copy again.
        let is_kept_up = |child: Target| {
            [Write::Insert, Write::Update].iter().all(|write| {
                triggers.iter().any(|it| it.fired_by == *write && it.targets.contains(&child))
            })
        };
        keys.retain(|it| {
            it.on_delete() != OnDelete::Refuse && !is_kept_up((names.table(it.child), None))
        });
        if !keys.is_empty() || !refilled.is_empty() {
            entries.push(table.before_replace(&keys, &refilled));
        }
    }
}

fn add_mark(trigger: &mut Entry, mark: OnReplace) {
    trigger.name += mark.mark();
    let tokens = Tokens::new(&trigger.sql);
    let mut edits = Edits::new(&tokens);
    edits.replace(2..3, format!(" {} ", quote(&trigger.name)));
    trigger.sql = edits.apply(tokens.all());
}

/// What one of a table's triggers for inserts or updates writes.
struct Judged {
    /// Its place among the entries.
    at: usize,
    fired_by: Write,
    /// Those that the client can't see.
    targets: BTreeSet<Target>,
    /// The tables among those that it inserts into.
    filled: BTreeSet<String>,
    /// Whether it runs after the write, and has no other targets.
    is_unseen: bool,
    /// Whether it may take a save for an update. Every trigger that writes one of its tables must.
    may_save: bool,
    /// Whether it sets hidden columns of its own table, and either nothing else or from its other columns.
    derives: bool,
    /// Whether it only does what a new row needs once: it reads no more than the key, or only seeds rows.
    is_for_new_rows: bool,
}

impl Judged {
    fn mark(&self, all: &[Self]) -> Option<OnReplace> {
        let takes_over = |it: &Self| {
            it.fired_by == Write::Update
                && (it.may_save || it.derives)
                && !it.targets.is_disjoint(&self.targets)
        };
        match self.fired_by {
            Write::Update if self.derives => Some(OnReplace::Derives),
            Write::Update => self.may_save.then_some(OnReplace::TakesSaves),
            _ if self.may_save && (self.is_for_new_rows || all.iter().any(takes_over)) => {
                Some(OnReplace::SkipsSaves)
            }
            _ => self.is_unseen.then_some(OnReplace::IsUnseen),
        }
    }
}

struct Table<'a> {
    stored: &'a StoredTable,
    name: String,
    names: &'a Names,
    client: &'a Schema,
}

impl Table<'_> {
    fn judge(&self, entries: &[Entry]) -> Vec<Judged> {
        let own = entries.iter().enumerate().filter(|it| it.1.is_declared_trigger_on(&self.name));
        let own = own.map(|(at, it)| (at, TriggerText::read(&it.sql)));
        let own = own.filter(|it| it.1.fired_by != Write::Delete);
        let mut all = Vec::from_iter(own.map(|(at, it)| self.judge_one(at, &it)));
        for _ in 0..all.len() {
            let others = all.iter().filter(|it| !it.may_save).flat_map(|it| &it.targets);
            let taken = BTreeSet::from_iter(others.filter(|it| !self.is_named(&it.0)).cloned());
            all.iter_mut().for_each(|it| it.may_save &= it.targets.is_disjoint(&taken));
        }
        all
    }

    fn judge_one(&self, at: usize, trigger: &TriggerText) -> Judged {
        let (tokens, mut targets) = (&trigger.tokens, BTreeSet::new());
        let (mut is_seen, mut computes, mut filled) = (false, false, BTreeSet::new());
        for step in &trigger.steps {
            match &step.target {
                None => {}
                Some((write, table)) if !self.is_named(table) && !self.client_has(table) => {
                    filled.extend((*write == Write::Insert).then(|| table.to_ascii_lowercase()));
                    targets.insert((table.to_ascii_lowercase(), None));
                }
                Some((Write::Update, table)) => {
                    for (columns, span) in &step.assignments {
                        let (hidden, seen): (Vec<_>, Vec<_>) =
                            columns.iter().partition(|it| it.starts_with(HIDDEN));
                        let is_input = |at| {
                            self.is_value(tokens, at)
                                && !columns.iter().any(|it| tokens.names(at, it))
                        };
                        is_seen |= !seen.is_empty();
                        computes |= self.is_named(table)
                            && !hidden.is_empty()
                            && span.clone().any(is_input);
                        let target = |it: &String| (table.to_ascii_lowercase(), Some(it.clone()));
                        targets.extend(hidden.into_iter().map(target));
                    }
                }
                Some(_) => is_seen = true,
            }
        }
        let of_row =
            || tokens.all().filter(|at| tokens.follows(*at, &["."]) && is_row(tokens, at - 2));
        // A save gives such a row another rowid.
        let needs_rowid = self.stored.key == TreeKey::Rowid
            && of_row().any(|at| ["rowid", "_rowid_", "oid"].iter().any(|it| tokens.names(at, it)));
        let is_unseen = trigger.is_after && !is_seen && !targets.is_empty();
        let is_own = is_unseen && targets.iter().all(|it| self.is_named(&it.0));
        Judged {
            at,
            fired_by: trigger.fired_by,
            may_save: is_own || is_unseen && !needs_rowid,
            derives: is_own || computes,
            is_for_new_rows: !of_row().any(|at| self.is_value(tokens, at)) || only_seeds(trigger),
            is_unseen,
            targets,
            filled,
        }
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
    fn before_replace(&self, keys: &[&ForeignKey], refilled: &[&ForeignKey]) -> Entry {
        let column = |table, id| quote(&self.names.column(table, id));
        let (mut listed, mut tests) = (BTreeSet::new(), String::new());
        for key in keys {
            let parents =
                Vec::from_iter(key.parent_columns.iter().map(|it| column(key.parent, *it)));
            let [old, new] =
                ["OLD", "NEW"].map(|row| commas(parents.iter().map(|it| format!("{row}.{it}"))));
            let changed =
                parents.iter().map(|it| format!("OLD.{it} IS NOT NEW.{it} COLLATE BINARY"));
            let message = literal(&format!(
                "this REPLACE would give a row of {} another {}, and so part it from rows that a later \
                 schema version has added: keep that value, or use an upsert",
                self.name,
                new.replace("NEW.", "")
            ));
            tests += &format!(
                "SELECT RAISE(ABORT, {message}) WHERE ({}) AND EXISTS (SELECT 1 FROM {} WHERE ({old}) = ({})); ",
                Vec::from_iter(changed).join(" OR "),
                quote(&self.names.table(key.child)),
                commas(key.columns.iter().map(|it| column(key.child, *it)))
            );
            listed.extend(parents);
        }
        for key in refilled {
            let parents = key.parent_columns.iter().map(|it| column(key.parent, *it));
            tests += &format!(
                "DELETE FROM {} WHERE ({}) = ({}); ",
                quote(&self.names.table(key.child)),
                commas(parents.clone().map(|it| format!("OLD.{it}"))),
                commas(key.columns.iter().map(|it| column(key.child, *it)))
            );
            listed.extend(parents);
        }
        let name = format!("{BEFORE_REPLACE}{}", self.stored.id);
        self.trigger(name, &format!("AFTER UPDATE OF {}", commas(listed)), &tests)
    }

    fn trigger(&self, name: String, event: &str, body: &str) -> Entry {
        let sql =
            format!("CREATE TRIGGER {name} {event} ON {} BEGIN {body} END", quote(&self.name));
        let table_name = self.name.clone();
        Entry { kind: "trigger", name, table_name, sql, table: None, columns: Vec::new() }
    }
}

fn is_row(tokens: &Tokens, at: usize) -> bool {
    tokens.names(at, "new") || tokens.names(at, "old")
}

/// Whether each of its statements is an `INSERT … VALUES` that expects no conflict.
fn only_seeds(TriggerText { tokens, steps, .. }: &TriggerText) -> bool {
    steps.iter().all(|step| {
        Insert::at(tokens, step.span.start).is_some_and(|it| {
            it.on_conflict.is_none()
                && tokens.is(it.source.start, "VALUES")
                && it.source.end == step.span.end
        })
    })
}
