//! A Hrana stream over HTTP or a WebSocket, whose rows can go on record.

use super::socket::Socket;
use crate::record::Table;
use tidewater_dev::hrana::{self, Request, Statement};
use tidewater_dev::{Client, Failure};

pub enum Stream<'a> {
    Http(Box<hrana::Stream>),
    /// The socket's stream outlives this use of it, as a connection in a pool does.
    Socket {
        socket: &'a mut Socket,
        may_be_in_transaction: bool,
    },
}

#[derive(Clone, Copy, PartialEq)]
pub enum Then {
    StayOpen,
    Close,
}

/// What follows `/db/`.
pub fn target(db: &str, version: Option<u32>) -> String {
    version.map_or_else(|| db.into(), |version| format!("{db}/schema/{version}"))
}

impl<'a> Stream<'a> {
    pub fn new(client: &Client, db: &str, version: Option<u32>) -> Self {
        Self::Http(Box::new(client.stream(&target(db, version))))
    }

    pub fn on(socket: &'a mut Socket) -> Self {
        Self::Socket { socket, may_be_in_transaction: false }
    }

    /// From the last reply's `Tidewater-Position`.
    pub fn lsn(&self) -> Option<i64> {
        if let Self::Http(stream) = self { stream.lsn.map(u64::cast_signed) } else { None }
    }

    /// Runs each statement if the one before it succeeded. Returns their rows, or the first failure.
    pub fn run(&mut self, statements: &[String], then: Then) -> Result<Vec<Table>, Failure> {
        let request = Request::chain(statements.iter().map(|sql| Statement::new(sql, Vec::new())));
        let answer = match self {
            Self::Http(stream) if then == Then::Close => stream.run_last(request)?,
            Self::Http(stream) => stream.run(request)?,
            Self::Socket { socket, may_be_in_transaction } => {
                *may_be_in_transaction |= statements[0].starts_with("BEGIN");
                let answer = socket.ask(&request)?;
                *may_be_in_transaction &= then == Then::StayOpen;
                answer
            }
        };
        let table = |hrana::Table { columns, rows, .. }| Table {
            snapshot: None,
            columns: columns.into_iter().map(Option::unwrap_or_default).collect(),
            rows,
        };
        Ok(answer.tables.into_iter().map(table).collect())
    }

    pub fn query(&mut self, sql: &str) -> Result<Table, Failure> {
        Ok(self.run(&[sql.into()], Then::Close)?.remove(0))
    }
}

/// Frees the database's other writers at once, if the node can be reached.
impl Drop for Stream<'_> {
    fn drop(&mut self) {
        match self {
            Self::Http(stream) => stream.close(),
            Self::Socket { socket, may_be_in_transaction: true } => {
                let reply = socket.ask(&Request::execute("ROLLBACK", Vec::new()));
                // SQLite's own complaint is that there was nothing to roll back.
                socket.is_spent = reply.is_err_and(|failure| failure.code != "SQLITE_UNKNOWN");
            }
            Self::Socket { .. } => {}
        }
    }
}
