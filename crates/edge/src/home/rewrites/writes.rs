//! Commits a transaction that is too large for memory, in the way of a large upgrade.
//!
//! It has run by then, and its caller waits. Unlike an upgrade it is never tried again by the home.

use super::super::Home;
use crate::leader::{Began, Call, Key, LargeWrite};
use crate::pages::View;
use crate::scratch::ScratchFolder;
use std::sync::Arc;
use tidewater_engine::{Done, Rewrite, Transaction};
use tidewater_model::sql::Access;
use tidewater_model::{Code, Error, Result};

impl Home<'_> {
    /// Lends scratch files to a transaction whose caller has asked for them.
    pub(in crate::home) fn make_large_if_asked(&mut self, call: &Call, open: &mut Transaction) {
        if call.sql().1.access == Access::LargeLoad && !open.is_large() && !open.is_read_only() {
            let scratch = ScratchFolder::new(self.env, self.replica.id, || true);
            open.make_large(Arc::new(scratch), self.env.config.upgrade_bytes);
        }
    }

    /// Takes over the database's lock.
    pub(in crate::home) fn commit_large(
        &mut self,
        key: Key,
        (call, done, began): (Call, Done, Began),
        rewrite: Box<Rewrite>,
        view: View,
    ) {
        let write = LargeWrite { key, call, done, began, writer: rewrite.commit.writer };
        self.leader.rewrites.queue_write(write, rewrite, view);
        self.start_due_write();
    }

    pub(super) fn start_due_write(&mut self) {
        let Some(db) = self.leader.rewrites.due_write() else { return };
        let position = self.next_place(db, false).position;
        self.leader.rewrites.start_write(position, self.env.now.steady);
        tracing::info!(%db, "a large write has run, and is being stored");
        match self.obstacle(db) {
            Some(why) => self.abandon_rewrite(&why),
            None => self.deliver(),
        }
    }

    /// A version may have been retired, or the app locked, while it was stored.
    pub(super) fn check_large_write(&self) -> Result<()> {
        let Some(write) = self.leader.rewrites.write() else { return Ok(()) };
        self.check_commit(Some(write.call.id), write.call.db(), 0, write.writer, write.began)
    }

    pub(super) fn end_large_write(&mut self, outcome: Result<()>) {
        let LargeWrite { key, call, done, began, .. } = self.leader.rewrites.end_write(self.env);
        self.release(key);
        // It has passed the database by meanwhile.
        self.leader.sweep.restart();
        match outcome {
            Ok(()) => {
                let committed = self.latest(call.db()).ticket;
                self.reply(&call, done, began, Some(committed));
            }
            Err(error) => {
                self.discard_rewritten(call.db());
                self.fail(&call, error);
            }
        }
    }
}

pub(super) fn rolled_back(why: &str) -> Error {
    Code::Unavailable.error(format!("the large write was rolled back, as {why}: try again"))
}
