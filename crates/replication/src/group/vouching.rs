//! The word that a group is no old copy, which floors can't give once a majority has restarted.
//!
//! It comes from the owner, is kept in memory, and passes from member to member as they catch up. A
//! member that was paused or cut off may have it still, though the others went on without it and were
//! then put back. So a member that comes back doubts the word, unless the other voters have it. Whoever
//! got the word before hearing of that restart then needs it again. A member can tell that it was
//! paused, and says so until it has kept up with a leader again, since its word then shows nothing.
//!
//! A member may also know that its log is a copy. Members tell each other so until they get the word.

use super::{RaftGroup, Role};
use crate::context::Context;
use crate::timing;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_model::planted::planted;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Word {
    #[default]
    None,
    /// Some member has run since the group was vouched for, but maybe not in every majority.
    Doubted,
    Vouched,
}

/// Where a member's log came from, until the member is vouched for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Origin {
    #[default]
    Own,
    Copied,
    Empty,
}

/// What a member says of itself.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Trust {
    pub word: Word,
    pub doubts: bool,
    /// Differs at each start of the node.
    pub run: u32,
    pub origin: Origin,
    #[serde(default)]
    pub was_paused: bool,
}

#[derive(Default)]
pub(super) struct Vouching {
    word: Word,
    pub doubts: bool,
    /// The runs of other members that had begun by the time that this one was vouched for.
    met: BTreeMap<NodeId, u32>,
    origin: Origin,
    origins: BTreeMap<NodeId, Origin>,
    /// This member was, or one from which it may have got a doubted word.
    was_paused: bool,
    woke_at: Duration,
}

impl Vouching {
    pub fn start_again(&mut self, has_a_log: bool) {
        let origin = if has_a_log { self.origin } else { Origin::Empty };
        *self = Self { doubts: true, origin, ..Self::default() };
    }

    pub fn take(&mut self, word: Word) {
        if word == Word::Vouched && self.word != word {
            self.was_paused = false;
        }
        self.word = self.word.max(word);
        if self.word == Word::Vouched {
            (self.doubts, self.origin) = (false, Origin::Own);
            self.origins.clear();
        }
    }

    pub fn meet(&mut self, node: NodeId, trust: Trust) {
        if self.word != Word::Vouched {
            self.met.insert(node, trust.run);
            self.origins.insert(node, trust.origin);
            self.was_paused |= trust.was_paused;
            // A member that begins empty beside a copy may fill its log from that.
            if (self.origin, trust.origin) == (Origin::Empty, Origin::Copied) {
                self.origin = Origin::Copied;
            }
        }
    }

    /// Takes the word of a member that has its floor. Returns whether that ends this one's own.
    pub fn yields_to(&mut self, node: NodeId, trust: Trust) -> bool {
        let is_news = trust.doubts && self.met.get(&node) != Some(&trust.run);
        let yields = is_news && self.word == Word::Vouched && !planted("overlook-a-doubt");
        if yields {
            self.word = Word::Doubted;
        }
        self.meet(node, trust);
        yields
    }
}

impl RaftGroup {
    pub fn vouch(&mut self) {
        self.vouching.take(Word::Vouched);
    }

    pub fn word(&self) -> Word {
        if self.is_written_off() { Word::None } else { self.vouching.word }
    }

    /// Whether the group as a whole needs the word, and not only this node's copy.
    pub fn is_in_doubt(&self) -> bool {
        !self.is_written_off() && (self.vouching.doubts || self.vouching.word == Word::Doubted)
    }

    /// Whether some member has run since the group was vouched for, and would have heard it go on.
    pub fn has_been_watched(&self) -> bool {
        self.word() == Word::Doubted && !self.vouching.was_paused
    }

    pub fn note_pause(&mut self, cx: &Context) {
        self.vouching.was_paused |= self.vouching.word != Word::None;
        self.vouching.woke_at = cx.now;
    }

    /// What a member reads just after a pause may have been sent before it.
    pub(super) fn review_pause(&mut self, cx: &Context) {
        let level_at = match &self.role {
            Role::Leader(_) => cx.now,
            Role::Follower(follower) if follower.is_level => follower.heard_at,
            _ => return,
        };
        if self.vouching.word == Word::Vouched && level_at >= self.vouching.woke_at + timing::PAUSE
        {
            self.vouching.was_paused = false;
        }
    }

    pub fn note_copied(&mut self) {
        self.vouching.origin = Origin::Copied;
    }

    pub fn is_copied(&self) -> bool {
        self.vouching.origin == Origin::Copied && !self.is_written_off()
    }

    /// Whether some majority of the voters has only copies and empty disks, and so may have lost
    /// what it committed.
    pub fn rests_on_copies(&self, me: NodeId) -> bool {
        let Vouching { origin, origins, .. } = &self.vouching;
        let of = |node: &NodeId| if *node == me { Some(origin) } else { origins.get(node) };
        let voters = &self.log.members().voters;
        let count = |kind| voters.iter().filter(|node| of(node) == Some(&kind)).count();
        let copied = count(Origin::Copied);
        copied > 0 && 2 * (copied + count(Origin::Empty)) > voters.len() && !self.is_written_off()
    }

    pub(super) fn trust(&self, cx: &Context) -> Trust {
        let Vouching { doubts, origin, was_paused, .. } = self.vouching;
        Trust { word: self.word(), doubts, run: cx.peers.run(), origin, was_paused }
    }
}
