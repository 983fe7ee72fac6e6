//! Gathers statements into requests of a size that every hop accepts.

use tidewater_model::sql::Statement;
use tidewater_model::{Result, Value};

const BATCH_BYTES: usize = 2 << 20;

pub struct Batches<Send> {
    send: Send,
    statements: Vec<Statement>,
    bytes: usize,
}

impl<Send: FnMut(Vec<Statement>) -> Result<()>> Batches<Send> {
    pub fn new(send: Send) -> Self {
        Self { send, statements: Vec::new(), bytes: 0 }
    }

    pub fn push(&mut self, statement: Statement) -> Result<()> {
        self.bytes += statement.sql.len() + weight(&statement.args);
        self.statements.push(statement);
        if self.bytes >= BATCH_BYTES { self.flush() } else { Ok(()) }
    }

    pub fn flush(&mut self) -> Result<()> {
        self.bytes = 0;
        let statements = std::mem::take(&mut self.statements);
        if statements.is_empty() { Ok(()) } else { (self.send)(statements) }
    }
}

/// Small values count for more than their bytes, as each may dirty a page of an index.
pub(crate) fn weight(values: &[Value]) -> usize {
    32 * values.len() + payload(values)
}

pub(crate) fn payload(values: &[Value]) -> usize {
    let bytes = |value: &Value| match value {
        Value::Text(bytes) | Value::Blob(bytes) => bytes.len(),
        _ => 0,
    };
    values.iter().map(bytes).sum()
}
