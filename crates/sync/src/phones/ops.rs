//! Spells a pushed operation in SQL, under the names that its ids have in the version that runs it.

use super::definition::{key_test, last_with, read_only, resolves_conflicts};
use super::displaced::{Watch, at_risk};
use super::marks::{Reason, Rejection};
use super::outdated::Replacing;
use super::owner::{Ownership, Ruling};
use super::permits::{Keys, Permit, Permits, not_shared};
use super::schema::is_synced;
use super::values::Sent;
use serde::Deserialize;
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Schema, Table};
use tidewater_model::sql::Statement;
use tidewater_model::{ColumnId, Result, TableId, Value, Version};
use tidewater_schema::sql::{commas, quote};
use tidewater_schema::{App, LaterReleases};

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Verb {
    Insert,
    Update,
    Delete,
}

#[derive(Deserialize)]
pub struct Operation {
    pub op: Verb,
    pub table: TableId,
    #[serde(default)]
    pub key: Vec<Sent>,
    #[serde(default)]
    pub set: BTreeMap<ColumnId, Sent>,
    /// An insert or an update ran with `OR REPLACE`.
    #[serde(default)]
    pub or_replace: bool,
    /// A delete is of a row that was in the way of the next such write.
    #[serde(default)]
    displaced: bool,
}

impl Operation {
    /// The key by which it finds its row, or else the one that it inserts.
    pub fn key_in(&self, table: &Table) -> Vec<&Value> {
        match self.op {
            Verb::Insert => {
                table.primary_key.iter().filter_map(|id| Some(&self.set.get(id)?.0)).collect()
            }
            _ => self.key.iter().map(|it| &it.0).collect(),
        }
    }
}

/// What the transactions of one version are written with.
pub struct Speller {
    pub app: App,
    /// The version that runs them, if the database has an app.
    pub spoken: Option<Arc<AppVersion>>,
    /// The one that the database has, and the one that it may have by the time that they run.
    pub stored: [Version; 2],
    pub own: Arc<Schema>,
    /// These are set if their own version is no longer served.
    pub later: Option<LaterReleases>,
    pub retired: Option<Arc<AppVersion>>,
    /// For a user's token: the user, and the rules if the database has an app.
    pub user: Option<(Arc<str>, Option<Ruling>)>,
    /// The keys that have children in tables which the spoken version can't read.
    pub with_hidden_children: Keys,
    /// For each table that has been met, how it is written or why it can't be.
    pub met: BTreeMap<TableId, Result<Arc<Admitted>, Rejection>>,
}

#[derive(Default)]
pub struct Spelled {
    pub permits: Vec<Permit>,
    /// For a `REPLACE` that can't be carried out: this must hold before it, and says that no row has its key.
    pub is_new: Option<Statement>,
    pub watch: Option<Watch>,
    /// A displaced row has none. The write that follows removes it, and so fires no delete trigger.
    pub statement: Option<Statement>,
}

pub struct Admitted {
    /// Finds a row by its key.
    test: String,
    resolves_conflicts: bool,
    replacing: Replacing,
    /// How to carry out a `REPLACE` that lacks some of the columns.
    replacing_in_part: Replacing,
    /// For a user's token, the tables in which a `REPLACE` could displace another user's row.
    at_risk: Vec<(Table, Ownership)>,
}

impl Speller {
    /// The SQL for each operation, with what must hold before it, unless the transaction must be rejected.
    pub fn spell_all(&mut self, ops: &[Operation]) -> Result<Result<Vec<Spelled>, Rejection>> {
        let (mut all, mut displacing) = (Vec::<Spelled>::new(), Vec::new());
        for (place, (it, is_displaced)) in ops.iter().zip(are_displaced(ops)).enumerate() {
            let later = self.later.as_mut().filter(|_| it.table.belongs_to_app());
            let columns = Vec::from_iter(it.set.keys().copied());
            let harm = later.map(|later| later.harm_to(it.table, &columns, it.op != Verb::Update));
            let harm = harm.transpose()?.flatten().map(|why| Reason::SchemaChanged.because(why));
            let mut spelled = match harm.map_or_else(|| self.spell(it, &displacing), Err) {
                Ok(spelled) => spelled,
                Err(why) => return Ok(Err(Rejection { op: Some(place), ..why })),
            };
            match is_displaced {
                true => displacing.extend(spelled.statement.take().map(|it| it.args)),
                false => displacing.clear(),
            }
            all.push(spelled);
        }
        let Some((user, rules)) = &self.user else { return Ok(Ok(all)) };
        let Some((rules, spoken)) = rules.as_ref().zip(self.spoken.as_ref()) else {
            return Ok(if ops.is_empty() { Ok(all) } else { Err(not_shared()) });
        };
        let mut permits =
            Permits::new(user, rules, &spoken.schema, ops, &self.with_hidden_children);
        for (place, (it, spelled)) in ops.iter().zip(&mut all).enumerate() {
            match permits.of(it) {
                Ok(needed) => spelled.permits = needed,
                Err(why) => return Ok(Err(Rejection { op: Some(place), ..why })),
            }
        }
        Ok(Ok(all))
    }

    /// `displacing` has the keys of the rows that it displaced on the phone.
    fn spell(
        &mut self,
        operation: &Operation,
        displacing: &[Vec<Value>],
    ) -> Result<Spelled, Rejection> {
        let (spoken, own, id) = (self.spoken.clone(), self.own.clone(), operation.table);
        let table = spoken.iter().map(|it| &it.schema).chain([&*own]);
        let table = table.filter_map(|it| it.table(id)).find(|it| is_synced(it));
        let table =
            table.ok_or_else(|| Reason::SchemaChanged.because("its table no longer exists"))?;
        if !self.met.contains_key(&id) {
            self.met.insert(id, self.admit(table).map(Arc::new));
        }
        let admitted = self.met[&id].clone()?;
        let (columns, values) = assigned(operation, table)?;
        check_form(operation, table)?;
        let (name, test, verb) = (quote(&table.name), &admitted.test, operation.op);
        let key = Vec::from_iter(operation.key_in(table).into_iter().cloned());
        let is_in_part = verb == Verb::Insert
            && columns.len() < table.columns.iter().filter(|it| it.generated.is_none()).count();
        let replacing = if is_in_part { admitted.replacing_in_part } else { admitted.replacing };
        let replacing = Some(replacing).filter(|_| operation.or_replace);
        let or = if replacing == Some(Replacing::AsWritten) { " OR REPLACE" } else { "" };
        let mut statement = match verb {
            Verb::Insert => {
                let slots = commas(vec!["?"; columns.len()]);
                let sql = format!("INSERT{or} INTO {name}({}) VALUES ({slots})", commas(&columns));
                Statement::new(sql, values)
            }
            Verb::Update => {
                let assignments = commas(columns.iter().map(|it| format!("{it} = ?")));
                let sql = format!("UPDATE{or} {name} SET {assignments} WHERE {test}");
                Statement::new(sql, [&values[..], &key].concat())
            }
            Verb::Delete => Statement::new(format!("DELETE FROM {name} WHERE {test}"), key.clone()),
        };
        let is_missing = || {
            Statement::new(format!("NOT EXISTS (SELECT 1 FROM {name} WHERE {test})"), key.clone())
        };
        let mut spelled = Spelled::default();
        match (verb, replacing) {
            (Verb::Insert, Some(Replacing::ByUpdate)) => statement.sql += &upsert(table, &columns),
            (Verb::Insert, Some(Replacing::NotAtAll)) => spelled.is_new = Some(is_missing()),
            _ => {}
        }
        spelled.watch = match (verb, replacing) {
            (Verb::Delete, _) => None,
            (_, Some(Replacing::AsWritten)) => self.user.as_ref().and_then(|(user, _)| {
                let keys = [std::slice::from_ref(&key), displacing].concat();
                Watch::for_user(user, &admitted.at_risk, id, &keys)
            }),
            _ => admitted.resolves_conflicts.then(|| {
                let (mut watch, missing) = (Watch::against_any(table), is_missing());
                // A constraint may also say to skip the write.
                watch.conditions.push(match verb {
                    Verb::Update => {
                        Statement { sql: format!("changes() = 1 OR {}", missing.sql), ..missing }
                    }
                    _ => Statement::new("changes() = 1", Vec::new()),
                });
                watch
            }),
        };
        Ok(Spelled { statement: Some(statement), ..spelled })
    }

    fn admit(&self, table: &Table) -> Result<Admitted, Rejection> {
        let spoken = self.spoken.iter().filter(|_| table.id.belongs_to_app());
        let keeping = spoken.flat_map(|it| {
            self.stored
                .map(|last| last_with(&self.app, [it.version, last.max(it.version)], table.id))
        });
        let keeping = Vec::from_iter(keeping.flatten());
        let mut forms = keeping.iter().filter_map(|it| it.schema.table(table.id)).chain([table]);
        if let Some(why) = forms.clone().find_map(|stored| read_only(table, stored)) {
            return Err(Reason::NotWritable.because(why));
        }
        let spoken = self.spoken.as_ref().filter(|_| table.id.belongs_to_app());
        let replacing = match self.retired.as_ref().zip(spoken) {
            Some((known, now)) => Replacing::since(&known.schema, &now.schema, table),
            None => Replacing::AsWritten,
        };
        let oldest = self.app.version(self.stored[0]).map_or(Version(1), |it| it.oldest_live);
        let rules = self.user.as_ref().and_then(|it| it.1.as_ref());
        let at_risk = rules.zip(spoken).map(|(rules, spoken)| {
            at_risk(table.id, rules, &spoken.schema, self.app.between(oldest, self.stored[1]))
        });
        Ok(Admitted {
            test: key_test(table),
            resolves_conflicts: forms.any(resolves_conflicts),
            replacing,
            // Only the missing columns show that one of the database's own tables has changed.
            replacing_in_part: spoken
                .map_or_else(|| Replacing::sparing(&self.own, table), |_| replacing),
            at_risk: at_risk.unwrap_or_default(),
        })
    }

    /// The database's own tables that have been spelled so far. A client may change them at any time.
    pub fn own_tables(&self) -> impl Iterator<Item = &Table> {
        self.met.keys().filter_map(|id| self.own.table(*id))
    }
}

/// For each operation, whether it is a delete that a write with `OR REPLACE` is about to carry out.
fn are_displaced(ops: &[Operation]) -> Vec<bool> {
    let (mut found, mut replacing) = (vec![false; ops.len()], None);
    for (place, it) in ops.iter().enumerate().rev() {
        found[place] = it.op == Verb::Delete && it.displaced && replacing == Some(it.table);
        if !found[place] {
            replacing = (it.or_replace && it.op != Verb::Delete).then_some(it.table);
        }
    }
    found
}

/// The clause that has an insert of these columns update the row that has its key.
fn upsert(table: &Table, columns: &[String]) -> String {
    let key = table.columns.iter().filter(|it| table.primary_key.contains(&it.id));
    let assignments = commas(columns.iter().map(|it| format!("{it} = excluded.{it}")));
    format!(" ON CONFLICT ({}) DO UPDATE SET {assignments}", commas(key.map(|it| quote(&it.name))))
}

/// The quoted names of the columns that it writes, and their values.
fn assigned(operation: &Operation, table: &Table) -> Result<(Vec<String>, Vec<Value>), Rejection> {
    let mut assigned = (Vec::new(), Vec::new());
    for (id, value) in &operation.set {
        let column = table.columns.iter().find(|it| it.id == *id).ok_or_else(|| {
            Reason::SchemaChanged
                .because(format!("a column of {} that it writes no longer exists", table.name))
        })?;
        // A phone that can't compute a generated column has a plain one, and sends it with each insert.
        if column.generated.is_none() || operation.op != Verb::Insert {
            assigned.extend([(quote(&column.name), value.0.clone())]);
        }
    }
    Ok(assigned)
}

fn check_form(Operation { op, key, set, .. }: &Operation, table: &Table) -> Result<(), Rejection> {
    let mut set_key = table.primary_key.iter().filter_map(|id| set.get(id));
    let given = if *op == Verb::Insert { set_key.clone().count() } else { key.len() };
    let is_null = |it: &Sent| it.0 == Value::Null;
    let why = if given != table.primary_key.len() {
        "doesn't give the whole primary key"
    } else if key.iter().any(is_null) || set_key.any(is_null) {
        "has a NULL in its primary key"
    } else if *op == Verb::Update && set.is_empty() {
        "sets no column"
    } else {
        return Ok(());
    };
    Err(Reason::Invalid.because(format!("a write to {} {why}", table.name)))
}
