//! What `last_insert_rowid()`, `changes()` and `total_changes()` give in a migration. They count its
//! own statements, and none of those that reshape the database in between.

use parking_lot::Mutex;
use rusqlite::Connection;
use rusqlite::functions::{Context, FunctionFlags};
use std::sync::Arc;
use tidewater_sqlite::{change_counts, set_last_insert_rowid};

#[derive(Clone, Copy, Default)]
struct Counts {
    last_rowid: i64,
    changes: u64,
    total: u64,
    /// The connection's own total when the running statement began.
    start: u64,
    /// They are the connection's own, reshaping included.
    are_raw: bool,
}

impl Counts {
    fn seen_by(self, call: &Context<'_>) -> rusqlite::Result<[u64; 2]> {
        let (changes, total) = change_counts(call)?;
        if self.are_raw {
            return Ok([changes, total]);
        }
        // Once a trigger's statement has finished, the connection's count is of that.
        let changes = if total == self.start { self.changes } else { changes };
        Ok([changes, self.total + total - self.start])
    }
}

pub struct ChangeCounters(Arc<Mutex<Counts>>);

impl ChangeCounters {
    pub fn install(connection: &Connection) -> rusqlite::Result<Self> {
        let shared = Arc::new(Mutex::new(Counts::default()));
        let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS;
        for (at, name) in ["changes", "total_changes"].into_iter().enumerate() {
            let counts = shared.clone();
            let call = move |call: &mut Context<'_>| Ok(counts.lock().seen_by(call)?[at] as i64);
            connection.create_scalar_function(name, 0, flags, call)?;
        }
        Ok(Self(shared))
    }

    /// Each migration starts as on a new connection, unless it is to get what 0.2.0 gave it.
    pub fn reset(&self, are_raw: bool) {
        *self.0.lock() = Counts { are_raw, ..Counts::default() };
    }

    pub fn before_statement(&self, connection: &Connection) {
        let mut counts = self.0.lock();
        counts.start = connection.total_changes();
        if !counts.are_raw {
            set_last_insert_rowid(connection, counts.last_rowid);
        }
    }

    pub fn count_statement(&self, connection: &Connection) {
        let mut counts = self.0.lock();
        (counts.last_rowid, counts.changes) =
            (connection.last_insert_rowid(), connection.changes());
        counts.total += connection.total_changes() - counts.start;
    }
}
