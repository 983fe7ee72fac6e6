//! Judges a write, once it has run, by the rows that it has *displaced*: those that it replaced, as they were in
//! its way. The engine reports them, with those that triggers replaced because they inherited its `OR REPLACE`.
//!
//! To add `OR ABORT` to a write that may displace nothing would also override the clauses in its table's triggers.

use super::definition::{key_test, triggers_on};
use super::owner::{Ownership, Ruling, Share};
use std::collections::BTreeSet;
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, ObjectKind, Schema, Table};
use tidewater_model::sql::Statement;
use tidewater_model::{ColumnId, TableId, Value};
use tidewater_schema::sql::{commas, mentions, quote};

/// A write displaces one row for each unique key at most, so it has no use for more keys than this.
const MOST_KEYS: usize = 64;

pub struct Watch {
    /// It runs just before the write.
    pub start: Statement,
    /// They must hold just after it.
    pub conditions: Vec<Statement>,
}

impl Watch {
    /// The write may displace no row of its table.
    pub fn against_any(table: &Table) -> Self {
        let none = Statement::new(format!("tidewater_displaced({}) = 0", table.id), Vec::new());
        Self { start: start([(table.id, table.primary_key[0])]), conditions: vec![none] }
    }

    /// In the tables `at_risk`, it may displace only the user's rows. The rows of its own table that have these
    /// `keys` are known to be so, although their parents may be missing just now.
    pub fn for_user(
        user: &str,
        at_risk: &[(Table, Ownership)],
        written: TableId,
        keys: &[Vec<Value>],
    ) -> Option<Self> {
        let (mut columns, mut conditions) = (Vec::new(), Vec::new());
        for (table, owner) in at_risk {
            let (id, is_written) = (table.id, table.id == written);
            let key = table.primary_key.iter().filter(|_| is_written);
            let wanted = BTreeSet::from_iter(key.chain([&owner.column]).copied());
            let values = table.columns.iter().filter(|it| wanted.contains(&it.id)).map(|it| {
                format!("tidewater_displaced({id}, {}, place) AS {}", it.id, quote(&it.name))
            });
            let row = format!("(SELECT {})", commas(values));
            let (from, args) = owner.rows_of(&row, user);
            let (mut is_allowed, mut args) = (format!("EXISTS (SELECT 1 {from})"), args.to_vec());
            for key in keys.iter().filter(|_| is_written).take(MOST_KEYS) {
                is_allowed +=
                    &format!(" OR EXISTS (SELECT 1 FROM {row} WHERE {})", key_test(table));
                args.extend_from_slice(key);
            }
            let sql = format!(
                "NOT EXISTS (WITH RECURSIVE tidewater_places(place) AS \
                 (SELECT tidewater_displaced({id}) - 1 UNION ALL \
                 SELECT place - 1 FROM tidewater_places WHERE place > 0) \
                 SELECT 1 FROM tidewater_places WHERE CASE WHEN place >= 0 THEN NOT ({is_allowed}) END)"
            );
            columns.extend(wanted.into_iter().map(|column| (id, column)));
            conditions.push(Statement::new(sql, args));
        }
        (!conditions.is_empty()).then(|| Self { start: start(columns), conditions })
    }
}

fn start(columns: impl IntoIterator<Item = (TableId, ColumnId)>) -> Statement {
    let pairs = commas(columns.into_iter().map(|(table, column)| format!("{table}, {column}")));
    Statement::new(format!("SELECT tidewater_watch_displaced({pairs})"), Vec::new())
}

/// The tables of the `spoken` schema that have owners, and whose rows a `REPLACE` into this one could displace.
/// It may fire the triggers of any `live` version.
pub fn at_risk(
    written: TableId,
    rules: &Ruling,
    spoken: &Schema,
    live: impl Iterator<Item = Arc<AppVersion>>,
) -> Vec<(Table, Ownership)> {
    let mut reached = BTreeSet::from([written]);
    for version in live {
        let schema = &version.schema;
        if schema.table(written).is_some_and(|it| triggers_on(schema, it).next().is_some()) {
            let triggers = || schema.objects.iter().filter(|it| it.kind == ObjectKind::Trigger);
            let owned = schema.tables.iter().filter(|it| rules.has_owners(it.id));
            let named = owned.filter(|table| triggers().any(|it| mentions(&it.sql, &table.name)));
            reached.extend(named.map(|it| it.id));
        }
    }
    let with_owner = |table: &Table| match Share::of(rules, spoken, table) {
        Ok(Share::Own(owner)) => Some((table.clone(), owner)),
        _ => None,
    };
    reached.into_iter().filter_map(|id| with_owner(spoken.table(id)?)).collect()
}
