//! How values, keys and states are written in replies.

use crate::load::key_values;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::{Value, json};
use tidewater_lake::{Database, StoredRow};
use tidewater_model::changes::{Key, Op};
use tidewater_model::schema::{Column, Generated, Table};
use tidewater_model::{Lsn, Moment, ValueRef};
use tidewater_schema::sql::Tokens;
use tidewater_transfer::is_same;

/// A reply stops listing rows once they take this many bytes.
pub const LISTED_BYTES: usize = 16 << 20;
/// So much of a reply claims no memory, and so a small one is never refused.
pub const UNCOUNTED_BYTES: usize = 1 << 20;

pub fn value(value: ValueRef<'_>) -> Value {
    match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(integer) => integer.into(),
        ValueRef::Real(real) if real.is_finite() => real.into(),
        ValueRef::Real(infinite) => json!({"real": infinite.to_string()}),
        ValueRef::Text(text) => String::from_utf8_lossy(text).into(),
        ValueRef::Blob(blob) => json!({"base64": BASE64_STANDARD.encode(blob)}),
    }
}

pub fn values(values: &[ValueRef<'_>]) -> Value {
    values.iter().copied().map(value).collect()
}

/// The places where two rows differ, in value or in storage class.
pub fn changed(before: Option<&[ValueRef<'_>]>, after: Option<&[ValueRef<'_>]>) -> Vec<usize> {
    let cells = before.unwrap_or_default().iter().zip(after.unwrap_or_default()).enumerate();
    cells.filter(|(_, (old, new))| !is_same(**old, **new)).map(|(place, _)| place).collect()
}

/// Names one of a database's records for good, even once another database has its name.
pub fn moment(database: &Database, lsn: Lsn) -> String {
    Moment::Record { lsn, db: Some(database.db) }.to_string()
}

pub fn state(database: &Database) -> Value {
    json!({
        "moment": moment(database, database.position().lsn),
        "epoch": database.position().epoch,
        "lsn": database.position().lsn,
        "time": database.last.time.to_string(),
        // A time is read through whichever snapshot is newest, and that may hold later writes.
        "snapshot": database.cut.time.map_or(database.cut.snapshot, |_| database.last.snapshot),
        "schema_version": database.version,
    })
}

pub fn op(op: Op) -> &'static str {
    op.name()
}

/// The columns whose values the lake has.
pub fn stored_columns(table: &Table) -> Vec<Column> {
    table
        .columns
        .iter()
        .filter(|column| column.generated != Some(Generated::Virtual))
        .cloned()
        .collect()
}

fn names(columns: &[Column]) -> Vec<&str> {
    columns.iter().map(|column| column.name.as_str()).collect()
}

pub fn key_columns(table: &Table) -> Vec<Column> {
    let column = |id| table.columns.iter().find(|column| column.id == id).cloned();
    table.primary_key.iter().copied().filter_map(column).collect()
}

/// Whether its primary key is its rowid. `INTEGER PRIMARY KEY DESC` is not.
pub fn is_keyed_by_rowid(table: &Table) -> bool {
    let tokens = Tokens::new(&table.sql);
    let is_descending =
        tokens.all().any(|at| tokens.is(at, "DESC") && tokens.follows(at, &["KEY"]));
    matches!(&key_columns(table)[..], [id] if id.declared_type.eq_ignore_ascii_case("INTEGER"))
        && !table.without_rowid
        && !is_descending
}

/// The values of `key_columns`, or the rowid if there are none.
pub fn key(row: &StoredRow, key_columns: &[Column]) -> Value {
    values(&if key_columns.is_empty() { key_values(row.key()) } else { row.values(key_columns) })
}

pub fn key_names(key_columns: &[Column]) -> Vec<&str> {
    if key_columns.is_empty() { vec!["rowid"] } else { names(key_columns) }
}

pub fn rowid(row: &StoredRow) -> Option<i64> {
    match row.key() {
        Key::Rowid(rowid) => Some(rowid),
        Key::Primary(_) => None,
    }
}

/// A row of a diff or of a restore's preview. `key` is empty if the table has no primary key.
pub fn difference(
    op: Op,
    key: &[ValueRef<'_>],
    rowid: ValueRef<'_>,
    before: Option<&[ValueRef<'_>]>,
    after: Option<&[ValueRef<'_>]>,
) -> Value {
    json!({
        "op": self::op(op),
        "key": if key.is_empty() { values(&[rowid]) } else { values(key) },
        "rowid": value(rowid),
        "before": before.map(values),
        "after": after.map(values),
        "changed": changed(before, after),
    })
}
