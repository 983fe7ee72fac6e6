//! Spells a pushed operation in SQL, under the names that its ids have in the version that runs it.

use super::definition::{key_test, read_only, resolves_conflicts};
use super::marks::{Reason, Rejection};
use super::owner::Ruling;
use super::permits::{Permit, Permits, not_shared};
use super::schema::is_synced;
use super::values::Sent;
use serde::Deserialize;
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Schema, Table};
use tidewater_model::sql::Statement;
use tidewater_model::{ColumnId, Result, TableId, Value};
use tidewater_schema::LaterReleases;
use tidewater_schema::sql::{commas, quote};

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
}

/// What the transactions of one version are written with.
pub struct Speller {
    /// The version that runs them, if the database has an app.
    pub spoken: Option<Arc<AppVersion>>,
    /// The later ones that the database has, or may have by the time that they run.
    pub stored: Vec<Arc<AppVersion>>,
    pub own: Arc<Schema>,
    /// It is set if their own version is no longer served.
    pub later: Option<LaterReleases>,
    /// For a user's token: the user, and the rules if the database has an app.
    pub user: Option<(Arc<str>, Option<Ruling>)>,
    /// For each table that has been met, how it is written or why it can't be.
    pub met: BTreeMap<TableId, Result<Clauses, Rejection>>,
}

pub struct Spelled {
    pub statement: Statement,
    pub permits: Vec<Permit>,
}

#[derive(Clone)]
pub struct Clauses {
    /// What follows `INSERT` or `UPDATE`.
    or: &'static str,
    /// Finds a row by its key.
    test: String,
}

impl Speller {
    /// One statement for each operation, with what must hold before it, unless the transaction must be rejected.
    pub fn spell_all(&mut self, ops: &[Operation]) -> Result<Result<Vec<Spelled>, Rejection>> {
        let mut statements = Vec::new();
        for (place, it) in ops.iter().enumerate() {
            let later = self.later.as_mut().filter(|_| it.table.belongs_to_app());
            let columns = Vec::from_iter(it.set.keys().copied());
            let harm = later.map(|later| later.harm_to(it.table, &columns, it.op != Verb::Update));
            let harm = harm.transpose()?.flatten().map(|why| Reason::SchemaChanged.because(why));
            match harm.map_or_else(|| self.spell(it), Err) {
                Ok(statement) => statements.push(Spelled { statement, permits: Vec::new() }),
                Err(why) => return Ok(Err(Rejection { op: Some(place), ..why })),
            }
        }
        let Some((user, rules)) = &self.user else { return Ok(Ok(statements)) };
        let Some((rules, spoken)) = rules.as_ref().zip(self.spoken.as_ref()) else {
            return Ok(if ops.is_empty() { Ok(statements) } else { Err(not_shared()) });
        };
        let mut permits = Permits::new(user, rules, &spoken.schema, ops);
        for (place, (it, spelled)) in ops.iter().zip(&mut statements).enumerate() {
            match permits.of(it) {
                Ok(needed) => spelled.permits = needed,
                Err(why) => return Ok(Err(Rejection { op: Some(place), ..why })),
            }
        }
        Ok(Ok(statements))
    }

    fn spell(&mut self, operation: &Operation) -> Result<Statement, Rejection> {
        let Operation { op, table: id, key, set } = operation;
        let table = self.spoken.iter().map(|it| &it.schema).chain([&*self.own]);
        let table = table.filter_map(|it| it.table(*id)).find(|it| is_synced(it));
        let table =
            table.ok_or_else(|| Reason::SchemaChanged.because("its table no longer exists"))?;
        let Clauses { or, test } =
            self.met.entry(*id).or_insert_with(|| admit(table, &self.stored)).clone()?;
        let column = |id: &ColumnId| match table.columns.iter().find(|it| it.id == *id) {
            Some(column) => Ok(quote(&column.name)),
            None => Err(Reason::SchemaChanged
                .because(format!("a column of {} that it writes no longer exists", table.name))),
        };
        let columns = set.keys().map(column).collect::<Result<Vec<_>, _>>()?;
        check_form(operation, table)?;
        let (name, assignments) =
            (quote(&table.name), columns.iter().map(|it| format!("{it} = ?")));
        let (sql, args) = match op {
            Verb::Insert => {
                let values = commas(vec!["?"; columns.len()]);
                let sql = format!("INSERT{or} INTO {name}({}) VALUES ({values})", commas(&columns));
                (sql, Vec::from_iter(set.values()))
            }
            Verb::Update => {
                let sql = format!("UPDATE{or} {name} SET {} WHERE {test}", commas(assignments));
                (sql, set.values().chain(key).collect())
            }
            Verb::Delete => (format!("DELETE FROM {name} WHERE {test}"), key.iter().collect()),
        };
        Ok(Statement::new(sql, args.into_iter().map(|it| it.0.clone()).collect()))
    }

    /// The database's own tables that have been spelled so far. A client may change them at any time.
    pub fn own_tables(&self) -> impl Iterator<Item = &Table> {
        self.met.keys().filter_map(|id| self.own.table(*id))
    }
}

/// `OR ABORT` also overrides the clauses in triggers, so only a table that would replace a row gets it.
fn admit(table: &Table, later: &[Arc<AppVersion>]) -> Result<Clauses, Rejection> {
    let mut forms = later.iter().filter_map(|it| it.schema.table(table.id)).chain([table]);
    match forms.clone().find_map(|stored| read_only(table, Some(stored))) {
        Some(why) => Err(Reason::NotWritable.because(why)),
        None => Ok(Clauses {
            or: if forms.any(resolves_conflicts) { " OR ABORT" } else { "" },
            test: key_test(table),
        }),
    }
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
