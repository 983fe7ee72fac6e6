//! A request that comes as statements and not as JSON: the direct protocol's `RUN`.

use std::sync::Arc;
use tidewater_direct::Mode;
use tidewater_hrana::http::{Exchange, of_statements};
use tidewater_model::sql::{SqlRequest, Statement};
use tidewater_model::{Result, Value};

pub struct Statements {
    pub mode: Mode,
    pub list: Vec<SharedStatement>,
    /// The size of its frame.
    pub bytes: usize,
}

/// Its text is copied only once the request has been admitted, since a short frame can name much.
pub struct SharedStatement {
    pub sql: Arc<str>,
    pub args: Vec<Value>,
    pub named_args: Vec<(String, Value)>,
}

impl Statements {
    pub(super) fn sql_bytes(&self) -> usize {
        self.list.iter().map(|statement| statement.sql.len()).sum()
    }

    /// Its frame and its arguments, which take many times as much in memory as they do there.
    pub(super) fn held_bytes(&self) -> usize {
        let of = |it: &SharedStatement| size_of_val(&it.args[..]) + size_of_val(&it.named_args[..]);
        self.bytes + self.list.iter().map(of).sum::<usize>()
    }

    pub(super) fn take_request(&mut self) -> Result<(SqlRequest, Exchange)> {
        let statements = self.list.drain(..).map(|SharedStatement { sql, args, named_args }| {
            Statement { named_args, ..Statement::new(&*sql, args) }
        });
        of_statements(self.mode.begin(), statements)
    }
}

#[test]
fn arguments_count_for_what_they_take_in_memory() {
    let nulls =
        SharedStatement { sql: "".into(), args: vec![Value::Null; 1000], named_args: Vec::new() };
    let statements = Statements { mode: Mode::Alone, list: vec![nulls], bytes: 1000 };
    assert_eq!(statements.held_bytes(), 1000 + 1000 * size_of::<Value>());
}
