//! Slows a leaving database that is written faster than it is copied, so that little is left at its seal.
//!
//! From its second round on, it may add half as much as the target takes. So each round halves what is left,
//! whatever the link carries, unless single writes are so large that a round can't be any shorter. From
//! then on no write goes through, so that the seal has nothing to wait for. Reads go on.

use super::source::Phase;
use crate::home::Home;
use tidewater_model::DbId;

#[derive(Default)]
pub(super) struct Brake {
    /// What has been written in this round beyond half of what the target has taken, in bytes.
    excess: i64,
    writes: u32,
    /// What this round began with, if it is one that catches up.
    unsent: Option<usize>,
    /// Whether one or two writes have left nearly as much as their round began with, or more.
    is_outrun: bool,
}

impl Brake {
    pub fn start_round(&mut self) {
        (self.excess, self.writes) = (0, 0);
    }

    /// Notes what a round has left for the next.
    pub fn note_unsent(&mut self, bytes: usize) {
        let has_gained = self.unsent.replace(bytes).is_none_or(|before| bytes <= before / 8 * 7);
        self.is_outrun |= !has_gained && self.writes <= 2;
    }

    pub fn note_written(&mut self, bytes: u64) {
        (self.excess, self.writes) = (self.excess + bytes as i64, self.writes + 1);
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
            let Brake { excess, is_outrun, .. } = leaving.brake;
            let has_had_enough = is_outrun || excess > self.env.config.parcel_bytes as i64 / 4;
            leaving.is_catching_up()
                && has_had_enough
                && moves.links[&leaving.target].is_flowing(self.env.now.steady)
        })
    }

    /// Whether a write that has waited must give its lock to the seal, which it would otherwise put off.
    pub fn yields_to_its_seal(&self, db: DbId) -> bool {
        let leaving = self.leader.moves.leaving.get(&db);
        leaving.is_some_and(|it| it.phase == Phase::Ready && it.brake.is_outrun)
    }
}
