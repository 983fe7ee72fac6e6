//! Ends a fork or an import. The home's log alone decides whether a copy is complete or abandoned,
//! so one that analysts have seen is never taken back, whatever becomes of its loader.

use super::Home;
use super::manage::Need;
use crate::entry::Item;
use crate::state::Hidden;
use tidewater_model::home::{Refusal, WholeCopy};
use tidewater_model::{Code, DbId};

const BUSY: Need = Need::Park("the copy's last records are not committed yet");

impl Home<'_> {
    /// Its rows are for the version that it was made at, so it takes no upgrade.
    pub(super) fn is_being_filled(&self, db: DbId) -> bool {
        self.replica.state.databases[&db].identity.hidden == Hidden::FromAll
    }

    pub(super) fn complete_copy(&mut self, db: DbId, copy: &WholeCopy) -> Result<Need, Refusal> {
        if let Some(need) = self.unless_at_rest(db)? {
            return Ok(need);
        }
        if self.latest(db).position != copy.as_of {
            let message = "the copy has moved on since its rows were read: try again";
            return Err(Refusal::Failed(Code::Conflict.error(message)));
        }
        let ticket = self.log(&Item::Complete(db, copy.clone()));
        let latest = self.latest(db);
        (latest.position.lsn, latest.ticket, latest.written) =
            (copy.as_of.lsn.next(), ticket, ticket);
        Ok(BUSY)
    }

    pub(super) fn abandon_copy(&mut self, db: DbId) -> Result<Need, Refusal> {
        match self.unless_at_rest(db) {
            Ok(Some(need)) => Ok(need),
            _ => self.delete(db),
        }
    }

    /// What to do instead, unless the copy is still hidden and nothing is about to change it.
    fn unless_at_rest(&mut self, db: DbId) -> Result<Option<Need>, Refusal> {
        let database = self.find(db)?;
        let (committed, is_sealed) = (database.position, database.sealed_for.is_some());
        if database.identity.hidden == Hidden::No {
            // Releases have passed it by.
            self.leader.sweep.restart();
            return Ok(Some(Need::Reply(self.describe([db]))));
        }
        if is_sealed || self.lock(db).is_held() {
            return Ok(Some(Need::Queue(db)));
        }
        Ok((self.latest(db).position != committed).then_some(BUSY))
    }
}
