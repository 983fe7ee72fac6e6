//! Slows a leaving database that is written faster than it is copied, so that little is left at its seal.
//!
//! From its second round on, it may add half as much as the target takes. So each round halves what is left,
//! whatever the link carries. Reads go on.

use crate::home::Home;
use std::time::Duration;
use tidewater_model::DbId;

/// However narrow the link, a write goes through this often.
const LONGEST_HOLD: Duration = Duration::from_secs(5);
/// After this many rounds have left more than they began with, waiting only lengthens the seal.
const SETBACKS: u32 = 2;

#[derive(Default)]
pub(super) struct Brake {
    /// What has been written in this round beyond half of what the target has taken, in bytes.
    excess: i64,
    written_at: Duration,
    /// What this round began with, if it is one that catches up.
    unsent: Option<usize>,
    setbacks: u32,
}

impl Brake {
    pub fn start_round(&mut self) {
        self.excess = 0;
    }

    /// Notes what a round has left for the next.
    pub fn note_unsent(&mut self, bytes: usize) {
        self.setbacks += u32::from(self.unsent.replace(bytes).is_some_and(|before| bytes > before));
    }

    pub fn is_outrun(&self) -> bool {
        self.setbacks >= SETBACKS
    }

    pub fn note_written(&mut self, bytes: u64, now: Duration) {
        (self.excess, self.written_at) = (self.excess + bytes as i64, now);
    }

    pub fn note_taken(&mut self, bytes: u64) {
        self.excess -= bytes as i64 / 2;
    }
}

impl Home<'_> {
    /// Whether the database's next write must wait. None waits for a target that is busy or silent.
    pub fn outruns_its_move(&self, db: DbId) -> bool {
        let moves = &self.leader.moves;
        moves.leaving.get(&db).is_some_and(|leaving| {
            leaving.is_catching_up()
                && leaving.brake.excess > self.env.config.parcel_bytes as i64 / 4
                && self.env.since(leaving.brake.written_at) < LONGEST_HOLD
                && moves.links[&leaving.target].is_flowing(self.env.now.steady)
        })
    }
}
