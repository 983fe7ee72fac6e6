//! Ends the moves of databases that are sealed for a group that has been written off.
//!
//! The target can no longer say whether it adopted one, so the lake does: it takes exactly one
//! record after the seal, the target's adoption or the source's.

use super::source::Phase;
use crate::entry::Item;
use crate::home::Home;
use tidewater_model::home::Verdict;
use tidewater_model::{DbId, GroupId, Timestamp};

impl Home<'_> {
    pub fn sealed_for(&self, targets: &[GroupId]) -> Vec<DbId> {
        let state = &self.replica.state;
        let is_stranded = |db: &&DbId| {
            let route = state.databases[*db].sealed_for;
            route.is_some_and(|route| targets.contains(&state.route(route).group))
        };
        // A group that has stopped takes up no moves, so this goes by its state alone.
        state.databases.keys().filter(is_stranded).copied().collect()
    }

    /// Logs what the verdicts call for. Returns whether all of that has been applied.
    pub fn unseal(&mut self, verdicts: &[Verdict], revoked: &[(DbId, Timestamp)]) -> bool {
        let mut is_done = true;
        for &Verdict { db, sealed_in: epoch, given_back, skipped_to } in verdicts {
            let leaving = self.leader.moves.leaving.get(&db);
            let Some(leaving) = leaving.filter(|it| it.epoch == epoch && it.is_sealed()) else {
                continue;
            };
            is_done = false;
            match given_back {
                _ if leaving.phase != Phase::Sealed => {}
                None => self.let_go(db),
                Some(time) => {
                    self.leader.log.advance_clock(time);
                    let before = revoked.iter().find(|(of, _)| *of == db).map(|(_, time)| *time);
                    let tokens_revoked_before = before.unwrap_or_default();
                    let item = Item::Reclaim { db, epoch, tokens_revoked_before, skipped_to };
                    self.serve_again(db, &item, "it is written off".into());
                }
            }
        }
        is_done
    }
}
