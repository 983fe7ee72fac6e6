//! A transaction between two of its client's requests.

use crate::env::Env;
use crate::pages::Lasting;
use std::time::Duration;
use tidewater_engine::Transaction;
use tidewater_model::Position;
use tidewater_model::limits::{LARGE_TRANSACTION_TIME, TRANSACTION_IDLE_TIME, TRANSACTION_TIME};
use tidewater_model::sql::TransactionId;

pub struct Open {
    transaction: Transaction,
    began: Duration,
    idle_since: Duration,
}

impl Open {
    /// For a transaction whose request has just ended.
    pub fn new(env: &Env, transaction: Transaction, began: Duration) -> Self {
        Self { transaction, began, idle_since: env.now.steady }
    }

    pub fn note_use(&mut self, env: &Env) {
        self.idle_since = env.now.steady;
    }

    pub fn is_large(&self) -> bool {
        self.transaction.is_large()
    }

    pub fn began(&self) -> Duration {
        self.began
    }

    pub fn resume(self) -> Transaction {
        self.transaction
    }

    pub fn has_expired(&self, env: &Env) -> bool {
        let time =
            if self.transaction.is_large() { LARGE_TRANSACTION_TIME } else { TRANSACTION_TIME };
        let expired =
            env.since(self.idle_since) > TRANSACTION_IDLE_TIME || env.since(self.began) > time;
        if expired {
            metrics::counter!("tidewater_transactions_timed_out_total").increment(1);
        }
        expired || self.transaction.has_lost_its_memory()
    }

    pub fn count_pages(&mut self, database: &str, bytes: usize) {
        self.transaction.count_pages(database, bytes);
    }

    pub fn id(&self) -> TransactionId {
        self.transaction.id()
    }
}

/// A read-only transaction, and the state that it reads.
pub struct Snapshot {
    pub open: Open,
    pub view: Lasting,
    pub position: Position,
}
