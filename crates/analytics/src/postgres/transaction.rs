//! A connection's transaction. Nothing is written, so all that it guards is settings and a snapshot.
//!
//! As in Postgres there always is one: outside `BEGIN` it lasts to the end of the simple query, or
//! to the next Sync.

use pgwire::messages::response::TransactionStatus;
use std::collections::HashMap;
use tidewater_model::{Code, Moment, Result, SnapshotId};

const MAX_SAVEPOINTS: usize = 64;

#[derive(Clone, Default)]
pub struct Values {
    pub session: HashMap<String, String>,
    /// From `SET LOCAL`.
    pub local: HashMap<String, String>,
}

pub struct Transaction {
    /// `Idle` outside `BEGIN`.
    pub status: TransactionStatus,
    pub values: Values,
    /// `None` leaves it to the connection's default.
    pub repeatable: Option<bool>,
    /// The newest snapshot when a repeatable transaction first asked for it.
    pub pinned: Option<SnapshotId>,
    /// From `SET TRANSACTION SNAPSHOT`. It takes the place of `pinned`.
    pub imported: Option<Moment>,
    before: HashMap<String, String>,
    savepoints: Vec<(String, Values)>,
}

impl Default for Transaction {
    fn default() -> Self {
        Self::after(HashMap::new())
    }
}

impl Transaction {
    fn after(session: HashMap<String, String>) -> Self {
        Self {
            status: TransactionStatus::Idle,
            before: session.clone(),
            values: Values { session, local: HashMap::new() },
            repeatable: None,
            pinned: None,
            imported: None,
            savepoints: Vec::new(),
        }
    }

    /// Says whether it committed. One that has failed never does.
    pub fn end(&mut self, commit: bool) -> bool {
        let commits = commit && self.status != TransactionStatus::Error;
        let kept = if commits { &mut self.values.session } else { &mut self.before };
        *self = Self::after(std::mem::take(kept));
        commits
    }

    pub fn save(&mut self, name: &str) -> Result<()> {
        if self.status == TransactionStatus::Idle || self.savepoints.len() >= MAX_SAVEPOINTS {
            return Err(Code::BadRequest.error(format!(
                "a savepoint needs BEGIN first, and a transaction has up to {MAX_SAVEPOINTS}"
            )));
        }
        self.savepoints.push((name.into(), self.values.clone()));
        Ok(())
    }

    pub fn release(&mut self, name: &str) -> Result<()> {
        self.place_of(name).map(|place| self.savepoints.truncate(place))
    }

    pub fn roll_back_to(&mut self, name: &str) -> Result<()> {
        let place = self.place_of(name)?;
        self.savepoints.truncate(place + 1);
        self.values = self.savepoints[place].1.clone();
        self.status = TransactionStatus::Transaction;
        Ok(())
    }

    fn place_of(&self, name: &str) -> Result<usize> {
        let place = self.savepoints.iter().rposition(|savepoint| savepoint.0 == name);
        place.ok_or_else(|| Code::BadRequest.error(format!("there is no savepoint {name:?}")))
    }
}
