//! What versions promise, in a few maps. It shares no code with the product and runs no SQL.

use serde_json::{Value, json};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Type {
    Integer,
    Real,
    Text,
    Blob,
}

impl Type {
    /// The value as a column of this type takes it.
    pub fn convert(self, value: &Value) -> Value {
        let number = value.as_f64().or_else(|| value.as_str()?.parse().ok());
        match (self, number) {
            (Self::Integer, Some(x)) if x.fract() == 0.0 => json!(x as i64),
            (Self::Integer | Self::Real, Some(x)) => json!(x),
            (Self::Text, _) if value.is_number() => json!(value.to_string()),
            _ => value.clone(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Column {
    pub id: u32,
    pub name: String,
    pub kind: Type,
    pub default: Value,
}

/// Every table also has `id INTEGER PRIMARY KEY`, first.
#[derive(Clone, Debug)]
pub struct Table {
    pub id: u32,
    pub name: String,
    pub columns: Vec<Column>,
}

#[derive(Clone, Debug, Default)]
pub struct Row {
    pub values: BTreeMap<u32, Value>,
    /// `None` after a migration changed it, as that may happen under any later version.
    pub writer: Option<usize>,
}

#[derive(Clone, Debug, Default)]
pub struct Model {
    /// Version 1 is first.
    pub versions: Vec<Vec<Table>>,
    pub oldest_live: usize,
    /// By table, database and key.
    pub rows: BTreeMap<(u32, usize, i64), Row>,
    /// Each column that there has been, with its table, as it was last declared.
    columns: BTreeMap<u32, (u32, Column)>,
}

impl Model {
    pub fn newest(&self) -> usize {
        self.versions.len()
    }

    pub fn tables(&self, version: usize) -> &[Table] {
        &self.versions[version - 1]
    }

    pub fn publish(&mut self, tables: Vec<Table>) {
        for table in &tables {
            for column in &table.columns {
                if self.columns.insert(column.id, (table.id, column.clone())).is_none() {
                    for (_, row) in self.rows_of(table.id) {
                        row.values.insert(column.id, column.kind.convert(&column.default));
                    }
                }
            }
        }
        self.versions.push(tables);
    }

    pub fn rows_of(&mut self, table: u32) -> impl Iterator<Item = (i64, &mut Row)> {
        self.rows.iter_mut().filter(move |(key, _)| key.0 == table).map(|(key, row)| (key.2, row))
    }

    /// Inserts a row, or replaces all that its writer can see of it.
    pub fn replace(
        &mut self,
        writer: usize,
        table: &Table,
        key: (usize, i64),
        given: &[(&Column, Value)],
    ) {
        let row = self.rows.entry((table.id, key.0, key.1)).or_default();
        for (_, last) in self.columns.values().filter(|(of, _)| *of == table.id) {
            match table.columns.iter().find(|known| known.id == last.id) {
                Some(known) => drop(row.values.insert(last.id, known.kind.convert(&last.default))),
                None => drop(row.values.entry(last.id).or_insert(last.kind.convert(&last.default))),
            }
        }
        self.update(writer, table, key, given);
    }

    pub fn update(
        &mut self,
        writer: usize,
        table: &Table,
        key: (usize, i64),
        given: &[(&Column, Value)],
    ) {
        if let Some(row) = self.rows.get_mut(&(table.id, key.0, key.1)) {
            row.values.extend(
                given.iter().map(|(column, value)| (column.id, column.kind.convert(value))),
            );
            row.writer = Some(writer);
        }
    }

    /// What `SELECT *` gives, in order of key.
    pub fn select(&self, db: usize, table: &Table) -> Value {
        let rows = self.rows.range((table.id, db, i64::MIN)..=(table.id, db, i64::MAX));
        let shown = |(key, row): (&(u32, usize, i64), &Row)| -> Value {
            let values = table.columns.iter().map(|column| row.values[&column.id].clone());
            std::iter::once(json!(key.2)).chain(values).collect()
        };
        rows.map(shown).collect()
    }
}
