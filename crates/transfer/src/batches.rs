//! Gathers statements into requests of a size that every hop accepts.

use crate::{Sink, TableSql};
use tidewater_model::sql::Statement;
use tidewater_model::{Result, Value};

const BATCH_BYTES: usize = 2 << 20;
/// One insert takes at most this many values, and stops early after this many bytes.
const VALUES_TO_AN_INSERT: usize = 800;
const BYTES_TO_AN_INSERT: usize = 256 << 10;

pub struct Batches<Send> {
    send: Send,
    statements: Vec<Statement>,
    bytes: usize,
    most_bytes: usize,
}

impl<Send: FnMut(Vec<Statement>) -> Result<()>> Batches<Send> {
    pub fn new(send: Send) -> Self {
        Self::of_size(BATCH_BYTES, send)
    }

    pub fn of_size(most_bytes: usize, send: Send) -> Self {
        Self { send, statements: Vec::new(), bytes: 0, most_bytes }
    }

    pub fn push(&mut self, statement: Statement) -> Result<()> {
        self.bytes += statement.sql.len() + weight(&statement.args);
        self.statements.push(statement);
        if self.bytes >= self.most_bytes { self.flush() } else { Ok(()) }
    }

    pub fn flush(&mut self) -> Result<()> {
        self.bytes = 0;
        let statements = std::mem::take(&mut self.statements);
        if statements.is_empty() { Ok(()) } else { (self.send)(statements) }
    }
}

/// Gathers one table's rows into statements that insert many at once.
pub(crate) struct Inserts<'a> {
    table: &'a TableSql,
    on_conflict: &'static str,
    values: Vec<Value>,
    bytes: usize,
}

impl<'a> Inserts<'a> {
    pub fn new(table: &'a TableSql, on_conflict: &'static str) -> Self {
        Self { table, on_conflict, values: Vec::new(), bytes: 0 }
    }

    pub fn push(&mut self, row: Vec<Value>, sink: Sink<'_>) -> Result<()> {
        self.bytes += weight(&row);
        self.values.extend(row);
        let has_room = self.values.len() + self.table.width() <= VALUES_TO_AN_INSERT;
        if has_room && self.bytes < BYTES_TO_AN_INSERT { Ok(()) } else { self.flush(sink) }
    }

    pub fn flush(&mut self, sink: Sink<'_>) -> Result<()> {
        self.bytes = 0;
        let values = std::mem::take(&mut self.values);
        match values.len() / self.table.width() {
            0 => Ok(()),
            rows => sink(Statement::new(self.table.insert(rows, self.on_conflict), values)),
        }
    }
}

/// Small values count for more than their bytes, as each may dirty a page of an index.
fn weight(values: &[Value]) -> usize {
    32 * values.len() + payload(values)
}

pub(crate) fn payload(values: &[Value]) -> usize {
    let bytes = |value: &Value| match value {
        Value::Text(bytes) | Value::Blob(bytes) => bytes.len(),
        _ => 0,
    };
    values.iter().map(bytes).sum()
}
