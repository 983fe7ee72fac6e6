//! What a node knows of each peer, whatever groups they share: the round trip, whether their
//! clocks agree, and the batch that is being gathered for it.

use crate::batch::Batch;
use crate::log::Entry;
use crate::message::{Append, Message, Sender};
use crate::{Now, timing};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::limits::CLOCK_SKEW;
use tidewater_model::updates::ClusterVersion;
use tidewater_model::{GroupId, NodeId, Timestamp};

/// Ends every batch.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ClockNote {
    /// The sender's steady clock in µs, from an origin that differs at every start.
    stamp: u64,
    wall: Timestamp,
    /// The last stamp from the receiver, and for how many µs the sender has held it.
    echo: Option<(u64, u64)>,
    /// In how many recent windows even the sender's best link was late.
    lateness: u8,
    #[serde(default)]
    condition: Condition,
}

/// What a node tells its peers, so that one whose disk is stuck knows whether they would do better.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Condition {
    /// The longest that a call to its disk has lately waited.
    pub disk_wait_ms: u32,
    /// Its disk aside, it would take clients.
    pub is_fit: bool,
}

impl Condition {
    pub fn disk_wait(&self) -> Duration {
        Duration::from_millis(self.disk_wait_ms.into())
    }
}

/// In how many recent windows a node's best link was late.
pub(crate) struct Lateness {
    /// This node's, whatever the cause. Peers are told it, or they would blame themselves.
    pub own: u8,
    /// Without the windows that its own work explains.
    pub unexcused: u8,
    /// What each peer says of itself.
    pub theirs: Vec<u8>,
}

#[derive(Default)]
struct Peer {
    batch: Option<Batch>,
    sent_at: Duration,
    /// A group for which it has lately been asked for a floor, or given one.
    floor_of: Option<GroupId>,
    /// Its last stamp, and ours when that arrived.
    heard: Option<(u64, u64)>,
    round_trip: Option<Duration>,
    /// Whether its clock was within the limit of ours when that was last seen.
    agrees: Option<bool>,
    /// Whether it has been so at any time since this node's clock was last set.
    has_agreed: bool,
    best_round_trip: Option<Duration>,
    /// A bit for each window in which a round trip was late. The lowest is the present one's.
    late_windows: u32,
    silent_windows: u32,
    /// What it last said of itself.
    lateness: u8,
    condition: Condition,
}

pub(crate) struct Peers {
    origin: u64,
    peers: BTreeMap<NodeId, Peer>,
    /// Those with a batch.
    addressed: Vec<NodeId>,
    /// A bit for each window in which this node had cause to be late.
    excused_windows: u32,
    /// What they are told of this node.
    pub own_lateness: u8,
    pub own_condition: Condition,
    /// The last whose answer confirmed a round of any group.
    pub quickest: Option<NodeId>,
    /// It decides the layout of new batches.
    pub cluster_version: ClusterVersion,
}

impl Peers {
    pub fn new(origin: u64) -> Self {
        Self {
            origin,
            peers: BTreeMap::new(),
            addressed: Vec::new(),
            excused_windows: 0,
            own_lateness: 0,
            own_condition: Condition::default(),
            quickest: None,
            cluster_version: ClusterVersion::default(),
        }
    }

    /// Differs at each start of the node.
    pub fn run(&self) -> u32 {
        self.origin as u32
    }

    fn stamp(&self, now: Now) -> u64 {
        self.origin.wrapping_add(now.steady.as_micros() as u64)
    }

    fn batch(&mut self, to: NodeId) -> &mut Batch {
        self.peers.entry(to).or_default().batch.get_or_insert_with(|| {
            self.addressed.push(to);
            Batch::new(self.cluster_version)
        })
    }

    pub fn send(&mut self, to: NodeId, group: GroupId, sender: Sender, message: Message) {
        if matches!(message, Message::AskFloor { .. } | Message::Floor(_)) {
            self.peers.entry(to).or_default().floor_of = Some(group);
        }
        self.batch(to).add(group, sender, message);
    }

    pub fn take_group_of_floor(&mut self, node: NodeId) -> Option<GroupId> {
        self.peers.get_mut(&node)?.floor_of.take()
    }

    pub fn send_append<'a>(
        &mut self,
        to: NodeId,
        group: GroupId,
        sender: Sender,
        append: Append,
        entries: impl ExactSizeIterator<Item = &'a Entry>,
        size_bytes: u64,
    ) {
        let batch = self.batch(to);
        batch.add(group, sender, Message::Append(append));
        batch.add_entries(entries, size_bytes);
    }

    pub fn batch_bytes(&self, to: NodeId) -> usize {
        self.peers.get(&to).and_then(|peer| peer.batch.as_ref()).map_or(0, Batch::size_bytes)
    }

    /// Sends a bare note if nothing else has gone lately, so that followers compare clocks too.
    pub fn keep_in_touch(&mut self, to: NodeId, now: Now) {
        if self.peers.get(&to).is_none_or(|peer| now.steady >= peer.sent_at + timing::CLOCK_NOTE) {
            self.batch(to);
        }
    }

    pub fn take_batches(&mut self, now: Now) -> Vec<(NodeId, Bytes)> {
        let stamp = self.stamp(now);
        let seal = |to| {
            let peer = self.peers.entry(to).or_default();
            let echo = peer.heard.map(|(theirs, at)| (theirs, stamp.wrapping_sub(at)));
            let batch = peer.batch.take().expect("it is addressed");
            let (lateness, condition) = (self.own_lateness, self.own_condition);
            let note = ClockNote { stamp, wall: now.wall, echo, lateness, condition };
            peer.sent_at = now.steady;
            (to, batch.seal(note))
        };
        self.addressed.drain(..).map(seal).collect()
    }

    pub fn hear(&mut self, from: NodeId, note: &ClockNote, now: Now) {
        let stamp = self.stamp(now);
        let peer = self.peers.entry(from).or_default();
        peer.heard = Some((note.stamp, stamp));
        (peer.lateness, peer.condition, peer.silent_windows) = (note.lateness, note.condition, 0);
        let Some((ours, held)) = note.echo else { return };
        let sample = Duration::from_micros(stamp.wrapping_sub(ours).saturating_sub(held));
        if sample > timing::LONGEST_ROUND_TRIP {
            return;
        }
        let best = *peer.best_round_trip.insert(peer.best_round_trip.unwrap_or(sample).min(sample));
        peer.late_windows |= u32::from(sample > best + timing::LATE);
        // Falls at once and rises slowly, so that it follows the link and not a queue.
        let known = peer.round_trip.unwrap_or(sample).min(sample);
        peer.round_trip = Some(known + (sample - known) / 8);

        // The note took between nothing and the whole round trip, so the peer's clock is ahead by
        // something in this range. A range that straddles the limit changes no verdict.
        let least = note.wall.0.saturating_sub(now.wall.0);
        let most = least.saturating_add(sample.as_micros() as i64);
        let limit = CLOCK_SKEW.as_micros() as i64;
        if least > limit || most < -limit {
            peer.agrees = Some(false);
        } else if least >= -limit && most <= limit {
            (peer.agrees, peer.has_agreed) = (Some(true), true);
        } else {
            peer.agrees.get_or_insert(least.midpoint(most).abs() <= limit);
        }
    }

    pub fn end_window(&mut self, is_excused: bool) -> Lateness {
        let (mut links, mut theirs) = (Vec::new(), Vec::new());
        let excused = self.excused_windows | u32::from(is_excused);
        self.excused_windows = excused << 1;
        for peer in self.peers.values_mut() {
            let Some(best) = &mut peer.best_round_trip else { continue };
            *best += timing::BEST_ROUND_TRIP_DRIFT;
            peer.late_windows &= (1 << timing::LATENESS_WINDOWS) - 1;
            if peer.silent_windows < timing::SILENT_WINDOWS {
                peer.silent_windows += 1;
                links.push(peer.late_windows);
                theirs.push(peer.lateness);
            }
            peer.late_windows <<= 1;
        }
        let best = |of: u32| links.iter().map(|it| (it & of).count_ones() as u8).min().unwrap_or(0);
        Lateness { own: best(u32::MAX), unexcused: best(!excused), theirs }
    }

    /// If this node's clock has been set, no peer is taken to agree with it until one is seen to.
    pub fn notice_step(&mut self, before: Now, now: Now) {
        let expected = before.wall.plus(now.steady.saturating_sub(before.steady));
        if now.wall.0.abs_diff(expected.0) > CLOCK_SKEW.as_micros() as u64 {
            self.peers
                .values_mut()
                .for_each(|it| (it.agrees, it.has_agreed) = (Some(false), false));
        }
    }

    /// `None` unless the peer has been heard in the last second.
    pub fn condition(&self, node: NodeId) -> Option<Condition> {
        let peer = self.peers.get(&node).filter(|it| it.best_round_trip.is_some())?;
        (peer.silent_windows < timing::SILENT_WINDOWS).then_some(peer.condition)
    }

    /// In how many recent windows the peer says that even its best link was late.
    pub fn lateness(&self, node: NodeId) -> u8 {
        self.peers.get(&node).map_or(0, |peer| peer.lateness)
    }

    pub fn round_trip(&self, node: NodeId) -> Duration {
        self.peers.get(&node).and_then(|peer| peer.round_trip).unwrap_or_default()
    }

    /// `None` if their clocks have never been compared.
    pub fn agrees(&self, node: NodeId) -> Option<bool> {
        self.peers.get(&node)?.agrees
    }

    pub fn has_agreed(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.has_agreed)
    }
}
