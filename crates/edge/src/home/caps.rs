//! A database's caps at its home. The engine holds each request to those that it began under.

use super::Home;
use crate::state::Identity;
use tidewater_model::caps::{self, Caps, DatedCaps};
use tidewater_model::{Code, DbId, Result};

impl Identity {
    pub fn dated_caps(&self) -> DatedCaps {
        self.caps.as_deref().copied().unwrap_or_default()
    }

    pub fn has_caps(&self, caps: DatedCaps) -> bool {
        self.dated_caps().merged(caps) == self.dated_caps()
    }

    pub fn merge_caps(&mut self, caps: DatedCaps) {
        self.caps = Some(self.dated_caps().merged(caps).into());
    }
}

impl Home<'_> {
    pub(super) fn caps_of(&self, db: DbId) -> Caps {
        let database = self.replica.state.databases.get(&db);
        database.map(|it| it.identity.dated_caps().caps()).unwrap_or_default()
    }

    /// Refuses the commit of a request whose caps were tightened while it ran.
    pub(super) fn check_caps(&self, db: DbId, ran_under: Caps) -> Result<()> {
        let Caps { max_bytes, suspended } = self.caps_of(db);
        if suspended && !ran_under.suspended {
            return Err(caps::suspended());
        }
        if max_bytes.unwrap_or(u64::MAX) < ran_under.max_bytes.unwrap_or(u64::MAX) {
            return Err(Code::Unavailable.error(
                "the database's largest size was lowered before this transaction could commit, so \
                 it was rolled back: run it again",
            ));
        }
        Ok(())
    }
}
