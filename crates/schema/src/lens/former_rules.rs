//! Gives an older client back what its statements' meaning rests on, and a later release took away:
//! its collations, its conflict targets, and the foreign keys and triggers of what was dropped.
//!
//! No b-tree depends on any of this, so only that client's lens has it.

use super::entries::{TriggerRenderer, entries, trigger_entry};
use super::former_triggers::FormerTriggers;
use super::newer_keys::mark_newer_keys;
use super::{key_guards, withdrawn_checks};
use crate::App;
use crate::keys::{ForeignKey, OnDelete, UniqueKey};
use crate::plan::Plan;
use crate::sql::Tokens;
use crate::sql::definition::{ClauseKind, TableDefinition};
use crate::storage::{Clause, Storage, collation_in};
use crate::text::Entry;
use std::collections::BTreeSet;
use std::sync::Arc;
use tidewater_model::Result;
use tidewater_model::schema::{AppVersion, Schema};
use tidewater_sqlite::clients::collating_for_client;

/// The storage as one client is to be told it, and the triggers that only it fires.
pub struct FormerRules {
    storage: Storage,
    /// Those that releases have taken away, the oldest first.
    triggers: Vec<Entry>,
    /// Those from before the client's version, which pass its writes back. The oldest come last.
    passing_back: Vec<Entry>,
    key_guards: Vec<Entry>,
}

impl FormerRules {
    /// `storage` is that of `newest`.
    pub fn of(app: &App, storage: &Storage, [newest, client]: [&AppVersion; 2]) -> Result<Self> {
        let [triggers, passing_back, key_guards] = Default::default();
        let mut rules = Self { storage: storage.clone(), triggers, passing_back, key_guards };
        if let Some(withdrawal) = app.returning_for([newest, client]) {
            let withdrawal = app.version(withdrawal).expect("it is published");
            withdrawn_checks::relax(&mut rules.storage, &Plan::storage_of(&withdrawal)?);
        }
        for former in FormerTriggers::all(app, [newest, client])? {
            let renderer = TriggerRenderer::new(storage, &former.last.schema, &client.schema);
            let triggers = former.triggers(&client.schema)?;
            let entries = triggers.iter().map(|it| trigger_entry(it, &renderer));
            match former.is_earlier {
                true => drop(rules.passing_back.splice(..0, entries)),
                false => rules.triggers.extend(entries),
            }
        }
        if client.version == newest.version {
            return Ok(rules);
        }
        for [last, next] in drops(app, [newest, client]) {
            let had = Plan::storage_of(&last)?;
            for key in ForeignKey::all(&had).filter(|it| it.is_dropped_in(&next.schema)) {
                if !key.is_dropped_in(&client.schema) {
                    rules.give_foreign_key(&key, &newest.schema);
                }
            }
        }
        // This comes after the foreign keys, since a former key can't be a parent's.
        let had = Plan::storage_of(client)?;
        rules.give_conflict_targets(&had);
        rules.key_guards = key_guards::guards(&rules.storage, &had, &client.schema);
        mark_newer_keys(&mut rules.storage, &had, &client.schema);
        // Until here, each column's collation is the one that its keys have.
        rules.give_collations(&client.schema);
        Ok(rules)
    }

    /// The client's schema text. SQLite fires the last trigger first, so the former ones come before the
    /// newest version's, and fire in the order that they would if they had never been dropped.
    ///
    /// A trigger works from the row as it was written, and would undo what a trigger before it has passed on. So
    /// those that pass writes back fire first, beginning with the one that is furthest from the client's columns.
    pub fn entries(self, [newest, client]: [&Schema; 2]) -> Vec<Entry> {
        let mut entries = entries(&self.storage, newest, client);
        let at = entries.len() - self.storage.triggers.len();
        entries.splice(at..at, self.triggers);
        entries.extend(self.passing_back);
        entries.extend(self.key_guards);
        entries
    }

    fn give_collations(&mut self, client: &Schema) {
        for table in &mut self.storage.tables {
            let Some(known) = client.table(table.id) else { continue };
            let is_collated = table.clauses().any(|(_, it)| it.kind == ClauseKind::Collate);
            if !is_collated && !known.sql.to_ascii_uppercase().contains("COLLATE") {
                continue;
            }
            let tokens = Tokens::new(&known.sql);
            for (column, declared) in
                known.columns.iter().zip(TableDefinition::new(&tokens).columns)
            {
                let own =
                    collation_in(declared.clause(ClauseKind::Collate).map(|it| tokens.text(it)));
                let stored = table.columns.iter_mut().find(|it| it.id == column.id);
                if let Some(stored) = stored.filter(|it| it.collation() != own) {
                    let template = collating_for_client(&own);
                    stored.clauses.push(Clause { kind: ClauseKind::Collate, template });
                    table.as_declared = false;
                }
            }
        }
    }

    fn give_conflict_targets(&mut self, had: &Storage) {
        for index in self.storage.indexes.iter_mut().filter(|it| it.last_known_in().is_some()) {
            let Some(table) = had.table(index.table) else { continue };
            let key = UniqueKey::of_index(table, index);
            index.unique = UniqueKey::all(had, table).any(|(it, _)| it == key);
        }
    }

    fn give_foreign_key(&mut self, key: &ForeignKey, newest: &Schema) {
        let former = ForeignKey::former(&self.storage).find(|it| it.joins_as(key));
        // Unless every client's deletes detach them, rows that newer clients see could go with a
        // stranger that has taken their parent's id.
        let is_safe = former.is_some()
            || newest.table(key.child).is_none()
            || key.on_delete() == OnDelete::Refuse;
        if is_safe && key.fits(&self.storage) {
            let child = self.storage.tables.iter_mut().find(|it| it.id == key.child);
            let child = child.expect("it fits");
            let formers = [true, false].map(|cascades| key.former_clause(cascades));
            child.constraints.retain(|clause| !formers.contains(clause));
            child.constraints.push(key.clause());
        }
    }
}

/// Each version that is the last to have one of the client's columns, with the one after it.
fn drops(app: &App, [newest, client]: [&AppVersion; 2]) -> Vec<[Arc<AppVersion>; 2]> {
    let span = app.between(client.version, newest.version);
    let (span, mut places) = (Vec::from_iter(span), BTreeSet::new());
    for table in &client.schema.tables {
        for column in &table.columns {
            let has = |version: &AppVersion| {
                let table = version.schema.table(table.id);
                table.is_some_and(|table| table.columns.iter().any(|it| it.id == column.id))
            };
            // An id never comes back.
            places.extend((!has(newest)).then(|| span.partition_point(|it| has(it))));
        }
    }
    places.into_iter().map(|at| [span[at - 1].clone(), span[at].clone()]).collect()
}
