//! Copies a table's rows into a new b-tree. Rowids stay, and so does each value's storage class.

use super::Shape;
use super::touched::Touched;
use crate::describe::to_sqlite;
use crate::lens::Captured;
use crate::plan::Merge;
use crate::sql::definition::is_constant;
use crate::sql::{commas, quote, same_value};
use crate::storage::{Key, StoredColumn, StoredTable};
use rusqlite::{Connection, params_from_iter};
use tidewater_model::schema::Generated;
use tidewater_model::{ColumnId, Value};

/// Begins a table's name while its new b-tree is filled.
pub const NEW: &str = "__tw_new_";

pub struct Rebuild<'a> {
    pub connection: &'a Connection,
    pub from: &'a Shape,
    pub to: &'a Shape,
    pub old: &'a StoredTable,
    pub new: &'a StoredTable,
    pub merge: Option<&'a Merge>,
}

impl Rebuild<'_> {
    /// Fills the empty table `target`, and notes the rows whose values come out different.
    pub fn fill(&self, target: &str, touched: &mut Touched) -> rusqlite::Result<()> {
        let (mut columns, mut values, mut parameters) = (Vec::new(), Vec::new(), Vec::new());
        let mut source = format!("{} AS old", quote(&self.from.names.table(self.old.id)));
        if let Some(merge) = self.merge {
            let (replacement, same_row) =
                (self.from.names.table(merge.replacement), self.same_row(merge));
            // Rows that keep their rowid go first, so that no new row takes it.
            let order = format!("ORDER BY NOT {}", self.has_old_row());
            source =
                format!("{} AS new LEFT JOIN {source} ON {same_row} {order}", quote(&replacement));
        }
        if self.new.key == Key::Rowid && !self.old.without_rowid() {
            columns.push(self.new.rowid_name(&self.to.names));
            values.push(format!("old.{}", self.old.rowid_name(&self.from.names)));
        }
        for column in self.new.columns.iter().filter(|column| column.generated.is_none()) {
            columns.push(self.new_name(column.id));
            values.push(self.value(column, &mut parameters));
        }
        let (columns, values) = (commas(columns), commas(values));
        // OR ABORT, as a new ON CONFLICT clause must not drop rows unseen.
        let copy = format!(
            "INSERT OR ABORT INTO {}({columns}) SELECT {values} FROM {source}",
            quote(target)
        );
        let parameters = parameters.iter().map(|value| to_sqlite(value.as_ref()));
        self.connection.execute(&copy, params_from_iter(parameters))?;
        if self.merge.is_some() || computes_values(self.old, self.new) {
            self.compare(target, touched)?;
        }
        Ok(())
    }

    fn old_name(&self, column: ColumnId) -> String {
        quote(&self.from.names.column(self.old.id, column))
    }

    fn new_name(&self, column: ColumnId) -> String {
        quote(&self.to.names.column(self.new.id, column))
    }

    fn in_replacement(&self, column: ColumnId) -> Option<String> {
        let merge = self.merge?;
        let (there, _) = merge.columns.iter().find(|(_, becomes)| *becomes == column)?;
        Some(format!("new.{}", quote(&self.from.names.column(merge.replacement, *there))))
    }

    fn has_old_row(&self) -> String {
        match &self.old.key {
            Key::WithoutRowid(key) => format!("(old.{} NOTNULL)", self.old_name(key[0])),
            _ => format!("(old.{} NOTNULL)", self.old.rowid_name(&self.from.names)),
        }
    }

    /// Pairs each row of the replacement with the row that it was copied from, if that can be told.
    fn same_row(&self, merge: &Merge) -> String {
        let names = &self.from.names;
        if let Some(new) = self.from.storage.table(merge.replacement).filter(|_| merge.same_rowids)
        {
            return format!("old.{} = new.{}", self.old.rowid_name(names), new.rowid_name(names));
        }
        let same = |id: &ColumnId| {
            Some(format!("old.{} = +{}", self.old_name(*id), self.in_replacement(*id)?))
        };
        let key = merge.same_key.iter().map(same).collect::<Option<Vec<_>>>();
        key.filter(|key| !key.is_empty()).map_or("0".to_owned(), |key| key.join(" AND "))
    }

    fn value<'a>(&self, column: &'a StoredColumn, parameters: &mut Vec<&'a Value>) -> String {
        let old = self.old.column(column.id).map(|_| format!("old.{}", self.old_name(column.id)));
        let default = || self.new.default(column, None).unwrap_or_else(|| "NULL".to_owned());
        let is_unchanged = self.merge.is_some_and(|merge| merge.unchanged.contains(&column.id));
        match (self.in_replacement(column.id), old) {
            // The replacement converted what was copied into it, and a retype must not.
            (Some(new), Some(old)) if column.retyped && is_unchanged => {
                let converted = self.new.affinity(column, None).convert(&old);
                format!(
                    "CASE WHEN +{new} IS ({converted}) COLLATE BINARY THEN {old} ELSE {new} END"
                )
            }
            (Some(new), _) => new,
            (None, Some(old)) if self.merge.is_some() => {
                format!("CASE WHEN {} THEN {old} ELSE {} END", self.has_old_row(), default())
            }
            (None, Some(old)) => old,
            (None, None) if has_computed_default(column) => default(),
            (None, None) => {
                parameters.push(&column.added_default);
                "?".to_owned()
            }
        }
    }

    /// Notes the keys at which the old table, as history shows it, and the new one differ.
    fn compare(&self, target: &str, touched: &mut Touched) -> rusqlite::Result<()> {
        let captured = |shape: &Shape| -> Captured {
            shape.lens.table(&shape.names.table(self.old.id)).expect("a stored table").clone()
        };
        let (before, after) = (captured(self.from), captured(self.to));
        let key = |table: &StoredTable, shape: &Shape, alias: &str| {
            let named =
                |id: &ColumnId| format!("{alias}.{}", quote(&shape.names.column(table.id, *id)));
            let rowid = format!("{alias}.{}", table.rowid_name(&shape.names));
            let rowid = if table.without_rowid() { "NULL".to_owned() } else { rowid };
            std::iter::once(rowid).chain(table.primary_key.iter().map(named)).collect::<Vec<_>>()
        };
        let (old_key, new_key) = (key(self.old, self.from, "old"), key(self.new, self.to, "new"));
        let mut same = match (&self.old.key, &self.new.key) {
            (Key::WithoutRowid(old), Key::WithoutRowid(new)) if old == new => {
                old_key.iter().zip(&new_key).skip(1).map(|(a, b)| format!("{a} = {b}")).collect()
            }
            (Key::WithoutRowid(_), _) | (_, Key::WithoutRowid(_)) => vec!["0".to_owned()],
            _ => vec![format!("{} = {}", old_key[0], new_key[0])],
        };
        for column in self.new.columns.iter().filter(|c| c.generated != Some(Generated::Virtual)) {
            let old = match self.old.column(column.id) {
                Some(_) => format!("old.{}", self.old_name(column.id)),
                None => literal(self.connection, &column.added_default)?,
            };
            let new = format!("new.{}", self.new_name(column.id));
            same.push(same_value(&old, &new));
        }
        let (old, new) = (quote(&before.name) + " AS old", quote(target) + " AS new");
        let only_in = |key: Vec<String>, this: &str, other: &str| {
            let (key, same) = (commas(key), same.join(" AND "));
            format!(
                "SELECT {key} FROM {this} WHERE NOT EXISTS (SELECT 1 FROM {other} WHERE {same})"
            )
        };
        touched.add_selected(self.connection, &before, &only_in(old_key, &old, &new), true)?;
        touched.add_selected(self.connection, &after, &only_in(new_key, &new, &old), false)
    }
}

fn literal(connection: &Connection, value: &Value) -> rusqlite::Result<String> {
    connection
        .query_row("SELECT '(' || quote(?) || ')'", [to_sqlite(value.as_ref())], |row| row.get(0))
}

fn has_computed_default(column: &StoredColumn) -> bool {
    column.first_default && column.default.as_ref().is_some_and(|default| !is_constant(default))
}

/// Whether old rows get values that history can't tell from the schema alone.
pub fn computes_values(old: &StoredTable, new: &StoredTable) -> bool {
    new.columns.iter().any(|column| match (column.generated, old.column(column.id)) {
        (Some(Generated::Stored), before) => before.is_none_or(|before| {
            before.clauses != column.clauses || before.declared_type != column.declared_type
        }),
        (None, None) => has_computed_default(column),
        _ => false,
    })
}
