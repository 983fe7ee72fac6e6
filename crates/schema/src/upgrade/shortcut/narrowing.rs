//! Takes retired columns out of a table's rows where they lie. Its indexes and root page stay, so
//! nothing else is logged, and databases that had one fingerprint still do, whenever each upgrades.

use super::super::NamedStorage;
use super::super::rebuild::NEW;
use super::super::wording::same_tree;
use super::{Part, require};
use crate::describe::to_sqlite;
use crate::sql::affinity::Affinity;
use crate::sql::definition::ClauseKind;
use crate::sql::{commas, quote};
use crate::storage::{StoredTable, TreeKey};
use crate::text::Row;
use rusqlite::{Connection, params_from_iter};
use tidewater_model::Value;

pub struct Narrowing {
    /// Its name beforehand.
    pub table: String,
    /// A second table over the same b-tree, with the new rows' layout and no index, rule or trigger.
    twin: String,
    copy: String,
    /// The values of the columns that are added meanwhile.
    added: Vec<Value>,
    counters: Vec<String>,
}

impl Narrowing {
    /// Fails unless the table only loses columns that no key has, besides changes of text.
    pub fn new(
        from: &NamedStorage,
        old: &StoredTable,
        new: &StoredTable,
    ) -> rusqlite::Result<Self> {
        let mut rest = old.clone();
        let gone = Vec::from_iter(rest.columns.extract_if(.., |it| new.column(it.id).is_none()));
        let is_key = |kind| matches!(kind, ClauseKind::PrimaryKey | ClauseKind::Unique);
        let loses_key = gone.iter().flat_map(|it| &it.clauses).any(|it| is_key(it.kind));
        require(!gone.is_empty() && !loses_key && same_tree(&rest, new), "a table changes")?;
        let is_plain = new.columns.iter().all(|it| it.generated.is_none() && !it.retyped);
        require(is_plain && !new.without_rowid(), "a table must be copied")?;

        let (mut columns, mut values, mut added) = (Vec::new(), Vec::new(), Vec::new());
        for (place, column) in new.columns.iter().enumerate() {
            // The values have been through their affinity. This one stores a whole real in less room.
            let kind = if new.affinity(column, None) == Affinity::Real { " REAL" } else { "" };
            columns.push(format!("c{place}{kind}"));
            values.push(if new.key == TreeKey::RowidAlias(column.id) {
                "NULL".to_owned()
            } else if old.column(column.id).is_some() {
                format!("old.{}", quote(&from.names.column(old.id, column.id)))
            } else {
                added.push(column.added_default.clone());
                "?".to_owned()
            });
        }
        let table = from.names.table(old.id);
        let copy = format!(
            "REPLACE INTO {NEW}(rowid, {}) SELECT old.{}, {} FROM {} AS old NOT INDEXED",
            commas((0..columns.len()).map(|place| format!("c{place}"))),
            old.rowid_name(&from.names),
            commas(values),
            quote(&table)
        );
        let twin = format!("CREATE TABLE {NEW}({})", commas(columns));
        Ok(Self { table, twin, copy, added, counters: old.counters.clone() })
    }

    /// What [`Narrowing::run`] needs of these rows.
    pub fn part(&self, rows: &[Row]) -> Part {
        let is_needed = |it: &&Row| it.table_name == self.table || it.name == crate::COUNTERS;
        let twin =
            rows.iter().find(|it| it.kind == "table" && it.name == self.table).map(|it| Row {
                rowid: None,
                name: NEW.into(),
                table_name: NEW.into(),
                sql: Some(self.twin.clone()),
                ..it.clone()
            });
        let rows = Vec::from_iter(rows.iter().filter(is_needed).cloned().chain(twin));
        Part::of_tables(&rows, |_| true)
    }

    pub fn run(&self, connection: &Connection) -> rusqlite::Result<()> {
        for name in &self.counters {
            let passed = format!(
                "SELECT 1 FROM {NEW} WHERE rowid > \
                 (SELECT ifnull(min(CAST(seq AS INTEGER)), 0) FROM sqlite_sequence WHERE name = ?)"
            );
            let is_passed = connection.prepare_cached(&passed)?.exists([name])?;
            require(!is_passed, "a copy would raise the table's counter")?;
        }
        let added = params_from_iter(self.added.iter().map(|value| to_sqlite(value.as_ref())));
        connection.prepare_cached(&self.copy)?.execute(added).map(drop)
    }
}
