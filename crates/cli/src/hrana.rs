//! A command's stream to one database. It waits for history, and explains failures to people.

use crate::remote::Remote;
use anyhow::Result;
use serde_json::{Value, json};
use tidewater_client::hrana::{self, Cell, Request};

pub struct Connection<'a> {
    remote: &'a Remote,
    stream: hrana::Stream,
    pub in_transaction: bool,
}

impl<'a> Connection<'a> {
    /// `db` is what follows `/db/`, such as `acme/at/12`.
    pub fn new(remote: &'a Remote, db: &str) -> Self {
        Self { remote, stream: remote.client.stream(db), in_transaction: false }
    }

    /// Returns `{"columns", "rows", "affected"}`, with plain JSON values. A request that fails as a
    /// whole ends the stream, and the next starts a new one.
    pub fn execute(&mut self, sql: &str, args: &[&str]) -> Result<Value> {
        self.in_transaction = false;
        let answers = self.remote.waiting_for_history(|| {
            let args = args.iter().map(|arg| Cell::Text((*arg).into())).collect();
            self.stream.send([Request::execute(sql, args), Request::GetAutocommit])
        });
        let [answer, state] = answers.inspect_err(|_| self.stream.close())?;
        self.in_transaction = state.is_ok_and(|state| state.is_autocommit == Some(false));
        Ok(json!(answer?.table()))
    }
}

/// Rolls back at once, rather than keep other writers waiting until the transaction times out.
impl Drop for Connection<'_> {
    fn drop(&mut self) {
        if self.in_transaction {
            self.stream.close();
        }
    }
}
