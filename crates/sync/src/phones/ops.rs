//! Spells a pushed operation in SQL, under the names that its ids have in the version that runs it.

use super::definition::{
    guards_deletes, key_test, last_with, other_keys, read_only, resolves_conflicts,
};
use super::marks::{Reason, Rejection};
use super::owner::Ruling;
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
    /// It is set if their own version is no longer served.
    pub later: Option<LaterReleases>,
    /// For a user's token: the user, and the rules if the database has an app.
    pub user: Option<(Arc<str>, Option<Ruling>)>,
    /// The keys that have children in tables which the spoken version can't read.
    pub with_hidden_children: Keys,
    /// For each table that has been met, how it is written or why it can't be.
    pub met: BTreeMap<TableId, Result<Admitted, Rejection>>,
}

pub struct Spelled {
    pub permits: Vec<Permit>,
    pub trial: Option<Trial>,
    /// A displaced row has none. The write that follows removes it, and so fires no delete trigger.
    pub statement: Option<Statement>,
}

/// Finds out whether a write would meet a row that it may not replace, and is then rolled back.
///
/// To add `OR ABORT` to the write itself would also override the clauses in the table's triggers.
pub struct Trial {
    /// The last makes the write, with `OR IGNORE`.
    pub statements: Vec<Statement>,
    /// It holds after them if no row was in the way.
    pub condition: Statement,
    /// The key that an insert has. Its statements deal with that row themselves.
    own_key: Option<Vec<Value>>,
}

#[derive(Clone)]
pub struct Admitted {
    /// Finds a row by its key.
    test: String,
    resolves_conflicts: bool,
    /// Whether an insert could meet a row with another key. It is found out only for a user's token.
    has_other_keys: bool,
    /// Whether a trigger could refuse a delete in a REPLACE's trial, and an update finds the same clashes.
    tries_by_update: bool,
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
            let mut spelled = match harm.map_or_else(|| self.spell(it), Err) {
                Ok(spelled) => spelled,
                Err(why) => return Ok(Err(Rejection { op: Some(place), ..why })),
            };
            if is_displaced {
                displacing.extend(spelled.statement.take());
            } else if let (deletes, Some(trial)) =
                (std::mem::take(&mut displacing), &mut spelled.trial)
            {
                let others =
                    deletes.into_iter().filter(|it| Some(&it.args) != trial.own_key.as_ref());
                trial.statements =
                    [others.collect(), std::mem::take(&mut trial.statements)].concat();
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

    fn spell(&mut self, operation: &Operation) -> Result<Spelled, Rejection> {
        let (spoken, own, id) = (self.spoken.clone(), self.own.clone(), operation.table);
        let table = spoken.iter().map(|it| &it.schema).chain([&*own]);
        let table = table.filter_map(|it| it.table(id)).find(|it| is_synced(it));
        let table =
            table.ok_or_else(|| Reason::SchemaChanged.because("its table no longer exists"))?;
        if !self.met.contains_key(&id) {
            self.met.insert(id, self.admit(table));
        }
        let Admitted { test, resolves_conflicts, has_other_keys, tries_by_update } =
            self.met[&id].clone()?;
        let (columns, values) = assigned(operation, table)?;
        check_form(operation, table)?;
        let name = quote(&table.name);
        let key = Vec::from_iter(operation.key_in(table).into_iter().cloned());
        let delete = || Statement::new(format!("DELETE FROM {name} WHERE {test}"), key.clone());
        let update = |or: &str| {
            let assignments = commas(columns.iter().map(|it| format!("{it} = ?")));
            let sql = format!("UPDATE{or} {name} SET {assignments} WHERE {test}");
            Statement::new(sql, [&values[..], &key].concat())
        };
        let write = |or: &str| match operation.op {
            Verb::Insert => {
                let slots = commas(vec!["?"; columns.len()]);
                let sql = format!("INSERT{or} INTO {name}({}) VALUES ({slots})", commas(&columns));
                Statement::new(sql, values.clone())
            }
            Verb::Update => update(or),
            Verb::Delete => delete(),
        };
        let sets_all =
            table.columns.iter().filter(|it| it.generated.is_none()).count() == columns.len();
        let rules = self.user.as_ref().and_then(|it| it.1.as_ref());
        let has_owners = rules.is_some_and(|it| it.has_owners(id));
        let needs_trial = match (operation.op, operation.or_replace) {
            (Verb::Delete, _) => false,
            (_, false) => resolves_conflicts,
            (Verb::Insert, true) => has_owners && has_other_keys,
            (Verb::Update, true) => has_owners,
        };
        let trial = needs_trial.then(|| match operation.op {
            Verb::Insert => Trial {
                statements: match operation.or_replace {
                    false => vec![write(" OR IGNORE")],
                    // A REPLACE fires no delete trigger, so none may refuse its trial.
                    true if tries_by_update && sets_all => {
                        vec![write(" OR IGNORE"), update(" OR IGNORE")]
                    }
                    true => vec![delete(), write(" OR IGNORE")],
                },
                condition: Statement::new("changes() = 1", Vec::new()),
                own_key: Some(key.clone()),
            },
            _ => Trial {
                statements: vec![write(" OR IGNORE")],
                own_key: None,
                condition: Statement::new(
                    format!("changes() = 1 OR NOT EXISTS (SELECT 1 FROM {name} WHERE {test})"),
                    key.clone(),
                ),
            },
        });
        let statement = Some(write(if operation.or_replace { " OR REPLACE" } else { "" }));
        Ok(Spelled { permits: Vec::new(), trial, statement })
    }

    fn admit(&self, table: &Table) -> Result<Admitted, Rejection> {
        let spoken = self.spoken.iter().filter(|_| table.id.belongs_to_app());
        let keeping = spoken.flat_map(|it| {
            self.stored
                .map(|last| last_with(&self.app, [it.version, last.max(it.version)], table.id))
        });
        let keeping = Vec::from_iter(keeping.flatten());
        let stored = keeping.iter().filter_map(|it| Some((&it.schema, it.schema.table(table.id)?)));
        let mut forms = stored.clone().map(|it| it.1).chain([table]);
        if let Some(why) = forms.clone().find_map(|stored| read_only(table, stored)) {
            return Err(Reason::NotWritable.because(why));
        }
        // The home keeps the key of a dropped column for as long as any live version has that.
        let oldest = self.app.version(self.stored[0]).map_or(Version(1), |it| it.oldest_live);
        let live = self.app.between(oldest, self.stored[1]).filter(|_| self.user.is_some());
        let keys = Vec::from_iter(live.map(|it| other_keys(&it.schema, table.id)));
        let keys = Vec::from_iter(keys.into_iter().skip_while(Vec::is_empty));
        // Only inserts meet a key that a later version has dropped, so an update would not find its row.
        let keeps_keys = !keys.is_empty() && keys.iter().all(|it| *it == keys[0]);
        Ok(Admitted {
            test: key_test(table),
            resolves_conflicts: forms.any(resolves_conflicts),
            has_other_keys: !keys.is_empty(),
            tries_by_update: keeps_keys && { stored }
                .any(|(schema, it)| guards_deletes(schema, it)),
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
