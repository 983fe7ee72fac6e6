//! What must hold for a user's token to write a row: it was the user's, and it stays so.
//!
//! The values that a phone sends are checked, and not the row that results. So a trigger at the home may
//! still give a row to somebody else.

use super::definition::key_test;
use super::marks::{Reason, Rejection};
use super::ops::{Operation, Verb};
use super::orphans::has_children;
use super::owner::{Ownership, Ruling, Share};
use std::collections::{BTreeMap, HashSet};
use tidewater_model::schema::{Schema, Table};
use tidewater_model::sql::Statement;
use tidewater_model::{TableId, Value};
use tidewater_schema::sql::quote;

/// Rows' keys, each encoded and with its table.
pub type Keys = HashSet<(TableId, Vec<u8>)>;

/// A condition in SQL, which must hold just before its operation.
pub struct Permit {
    pub condition: Statement,
    /// If this holds when the transaction begins, that is enough. An earlier operation may take a parent away.
    pub or_at_start: Option<Statement>,
}

/// Judges the operations of one transaction.
pub struct Permits<'a> {
    user: &'a str,
    rules: &'a Ruling,
    schema: &'a Schema,
    shares: BTreeMap<TableId, Share>,
    /// The keys that it gives to rows, anywhere in it. Those operations fail if the key is another user's.
    given: Keys,
    /// Those of the operations so far.
    made: Keys,
    with_hidden_children: &'a Keys,
}

impl<'a> Permits<'a> {
    pub fn new(
        user: &'a str,
        rules: &'a Ruling,
        schema: &'a Schema,
        ops: &[Operation],
        with_hidden_children: &'a Keys,
    ) -> Self {
        let given = ops.iter().filter_map(|it| {
            let table = schema.table(it.table)?;
            Some(encoded(table, &new_key(it, table)?))
        });
        let (given, made) = (given.collect(), HashSet::new());
        Self { user, rules, schema, shares: BTreeMap::new(), given, made, with_hidden_children }
    }

    /// Call it for each operation in order, once its form has been checked.
    pub fn of(&mut self, operation: &Operation) -> Result<Vec<Permit>, Rejection> {
        let table = self.schema.table(operation.table).ok_or_else(not_shared)?;
        let owner = match self.share(table)? {
            Share::Whole => return Ok(Vec::new()),
            Share::None | Share::ReadOnly => return Err(not_shared()),
            Share::Own(owner) => owner.clone(),
        };
        let (key, mut permits) = (operation.key_in(table), Vec::new());
        let is_new = !owner.parents.is_empty() && self.made.contains(&encoded(table, &key));
        if (operation.op != Verb::Insert || operation.or_replace) && !is_new {
            let owned = self.is_owned(table, &owner, &key);
            let (name, test) = (quote(&table.name), key_test(table));
            let sql = format!("NOT EXISTS (SELECT 1 FROM {name} WHERE {test}) OR {}", owned.sql);
            let args = key.iter().copied().chain(&owned.args).cloned().collect();
            let or_at_start = (!owner.parents.is_empty()).then_some(owned);
            permits.push(Permit { condition: Statement::new(sql, args), or_at_start });
        }
        match (operation.set.get(&owner.column), owner.parents.first()) {
            (None, _) if operation.op != Verb::Insert => {}
            (Some(value), None) if owner.stores_as(&value.0, self.user) => {}
            (Some(value), Some(parent)) => permits.extend(self.for_parent(*parent, &value.0)?),
            _ => return Err(not_owned()),
        }
        if let Some(key) = new_key(operation, table) {
            permits.extend(self.for_children(table, &owner, &key));
            self.made.insert(encoded(table, &key));
        }
        Ok(permits)
    }

    /// A row that gets a key must not take over the children that somebody else's row has left behind.
    fn for_children(&self, table: &Table, owner: &Ownership, key: &[&Value]) -> Option<Permit> {
        self.rules.children_of(table.id).next()?;
        let mut at_start = self.is_owned(table, owner, key);
        if !self.with_hidden_children.contains(&encoded(table, key)) {
            let children = self.rules.children_of(table.id);
            let tests = children.filter_map(|it| has_children(self.schema, it, table));
            let tests = Vec::from_iter(tests);
            at_start.args.extend(tests.iter().map(|_| key[0].clone()));
            at_start.sql +=
                &format!(" OR NOT ({})", [vec!["0".into()], tests].concat().join(" OR "));
        }
        // If a row has the key already, the write fails unless that row is the user's.
        let sql =
            format!("EXISTS (SELECT 1 FROM {} WHERE {})", quote(&table.name), key_test(table));
        let condition = Statement::new(sql, key.iter().copied().cloned().collect());
        Some(Permit { condition, or_at_start: Some(at_start) })
    }

    fn for_parent(&mut self, parent: TableId, key: &Value) -> Result<Option<Permit>, Rejection> {
        let parent = self.schema.table(parent).expect("the way to the owner has been found");
        if self.given.contains(&encoded(parent, &[key])) {
            return Ok(None);
        }
        let Share::Own(owner) = self.share(parent)? else { unreachable!("a parent has an owner") };
        let owner = owner.clone();
        Ok(Some(Permit { condition: self.is_owned(parent, &owner, &[key]), or_at_start: None }))
    }

    fn share(&mut self, table: &Table) -> Result<&Share, Rejection> {
        if !self.shares.contains_key(&table.id) {
            let share = Share::of(self.rules, self.schema, table);
            self.shares.insert(table.id, share.map_err(|why| Reason::SchemaChanged.because(why))?);
        }
        Ok(&self.shares[&table.id])
    }

    fn is_owned(&self, table: &Table, owner: &Ownership, key: &[&Value]) -> Statement {
        let row = format!("(SELECT * FROM {} WHERE {})", quote(&table.name), key_test(table));
        let (from, args) = owner.rows_of(&row, self.user);
        let args = key.iter().copied().cloned().chain(args).collect();
        Statement::new(format!("EXISTS (SELECT 1 {from})"), args)
    }
}

pub fn not_shared() -> Rejection {
    Reason::NotWritable.because("a user's token can't write this table")
}

pub fn not_owned() -> Rejection {
    Reason::NotOwned.because(
        "the row that it writes is not this user's, or would no longer be, or has the key of a \
         deleted row whose children are still there",
    )
}

/// The key that an insert gives its row, or that an update changes its row's to.
pub fn new_key<'a>(operation: &'a Operation, table: &Table) -> Option<Vec<&'a Value>> {
    let value = |(place, id)| operation.set.get(id).or(operation.key.get(place)).map(|it| &it.0);
    let key = table.primary_key.iter().enumerate().map(value).collect::<Option<Vec<_>>>()?;
    let is_set = table.primary_key.iter().any(|id| operation.set.contains_key(id));
    (is_set && operation.op != Verb::Delete).then_some(key)
}

pub fn encoded(table: &Table, key: &[&Value]) -> (TableId, Vec<u8>) {
    let mut bytes = Vec::new();
    key.iter().for_each(|value| value.as_ref().encode(&mut bytes));
    (table.id, bytes)
}
