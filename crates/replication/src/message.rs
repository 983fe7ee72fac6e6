//! What nodes say to each other, in [batches](crate::batch).

use crate::group::Trust;
use crate::incarnation::History;
use crate::{Base, IncarnationId, Index, LogId, Round};
use serde::{Deserialize, Serialize};
use tidewater_model::{NodeId, Term};

/// Which log a message speaks from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sender {
    pub incarnation: IncarnationId,
    /// May be left out if the receiver was last heard in the same incarnation.
    pub history: Option<History>,
}

impl Sender {
    pub fn without_a_log() -> Self {
        Self { incarnation: IncarnationId::default(), history: Some(History::default()) }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// Its entries follow it. With none it is a heartbeat.
    Append(Append),
    Ack(Ack),
    Campaign(Campaign),
    Vote(Vote),
    /// The leader of `term` has stepped down. Its `successor`, if any, has its whole log.
    Resign {
        term: Term,
        successor: Option<NodeId>,
    },
    AskFloor {
        nonce: u64,
    },
    Floor(Floor),
    /// This committed membership leaves the receiver out.
    Removed(Base),
    /// The sender knows that the group has been written off.
    WrittenOff,
    /// The two logs may have parted. The one that would have to give up sends its `run`, and does so
    /// once the other sends that back, since an older message may be from a log that is gone.
    Parted {
        run: Option<u32>,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Append {
    pub term: Term,
    pub previous: LogId,
    pub commit: Index,
    /// Every member has the log up to here, so nobody need keep it for another.
    pub everywhere: Index,
    pub round: Round,
    /// Rises when the leader goes back, so that it can ignore rejections of what it sent before.
    pub attempt: u32,
    /// Answer now, as well as after the sync.
    pub urgent: bool,
    /// Whoever has caught up with the leader takes its word.
    pub trust: Trust,
    /// The run of the receiver whose doubts the leader has heard.
    pub heard_run: Option<u32>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ack {
    pub term: Term,
    pub round: Round,
    /// The sender's log is the leader's, and synced, up to here.
    pub synced: Index,
    /// False while the sender has no floor, or the leader is not among those that gave it.
    pub counts: bool,
    pub may_lead: bool,
    /// The sender shuts out some member, so the two must not commit without the leader's own disk.
    pub needs_leader: bool,
    /// A leader's log reaches every member's floor, so it takes the sender's word.
    pub trust: Trust,
    /// The attempt that didn't fit, and the entry to try after instead.
    pub rejected: Option<(u32, LogId)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Campaign {
    /// A pre-vote changes nobody's term.
    pub pre_vote: bool,
    pub term: Term,
    pub last: LogId,
    /// Ties votes to this one campaign. After a restart the same term may be tried again with a
    /// shorter log, which votes for the longer one must not elect.
    pub ballot: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Vote {
    /// The voter's own.
    pub term: Term,
    pub ballot: u64,
    pub granted: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Floor {
    pub nonce: u64,
    pub term: Term,
    pub last: LogId,
    pub committed: LogId,
    /// Everyone in the sender's last committed membership or a later one.
    pub members: Vec<NodeId>,
    /// From a leader, confirmed since the question, in whose committed membership the asker is only
    /// a learner. Nothing can then rest on the asker's past, so it need ask nobody else.
    pub sufficient: bool,
    pub trust: Trust,
    /// Those of `members` that vote in none of these memberships.
    #[serde(default)]
    pub learners: Vec<NodeId>,
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::message::<Message>("raft");
    tidewater_golden::message::<crate::contacts::ClockNote>("raft-clock");
}
