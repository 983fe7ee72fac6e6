//! Keeps a trail's older batches in rows of their own, so that no push writes them again.
//!
//! They are needed only if a pull that began before them ends after them. A row's key has its generation
//! and its last change, and in a generation's place it has the time.

use crate::cursor::{TRAIL_PREFIX, step};
use crate::replayed::Applied;
use tidewater_catalog::json;
use tidewater_model::Value;
use tidewater_model::schema::SYNC_CURSORS;
use tidewater_model::sql::{SqlRequest, Statement, Step};

/// If the file never pulls, a row goes once it is this old, and has this many after it.
const KEPT_SECONDS: u32 = 3600;
const KEPT_ROWS: u32 = 32;

/// The rows of one generation of a file.
pub struct Aside<'a> {
    client: &'a str,
    generation: i64,
}

impl<'a> Aside<'a> {
    pub fn new(client: &'a str, generation: i64) -> Self {
        Self { client, generation }
    }

    fn key(&self, change: i64) -> Value {
        let Self { client, generation } = self;
        format!("{TRAIL_PREFIX}aside/{client}/{generation:016x}/{change:016x}").as_str().into()
    }

    pub fn add(&self, end: i64, batches: &Applied) -> [Step; 2] {
        let forget = format!(
            "DELETE FROM {SYNC_CURSORS} WHERE pull_gen < unixepoch() - {KEPT_SECONDS}
             AND client_id BETWEEN ?1 AND (SELECT client_id FROM {SYNC_CURSORS}
               WHERE client_id BETWEEN ?1 AND ?2 ORDER BY 1 DESC LIMIT 1 OFFSET {KEPT_ROWS})"
        );
        let insert = format!("REPLACE INTO {SYNC_CURSORS} VALUES (?, unixepoch(), ?)");
        [
            step(None, insert, vec![self.key(end), json(batches).as_str().into()]),
            step(None, forget, vec![self.key(0), self.key(end)]),
        ]
    }

    /// Deletes those of earlier generations.
    pub fn forget_earlier(&self) -> Step {
        let sql = format!("DELETE FROM {SYNC_CURSORS} WHERE client_id BETWEEN ? AND ?");
        step(None, sql, vec![Self::new(self.client, 0).key(0), self.key(0)])
    }

    /// The latest comes first.
    pub fn read(&self, after: i64) -> SqlRequest {
        let sql = format!(
            "SELECT change_id FROM {SYNC_CURSORS} WHERE client_id > ? AND client_id <= ?
             ORDER BY client_id DESC"
        );
        SqlRequest::single(Statement::new(sql, vec![self.key(after), self.key(i64::MAX)]))
    }
}
