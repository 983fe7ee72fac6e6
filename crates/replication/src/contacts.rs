//! What a node knows of each peer, whatever groups they share: the round trip, whether their
//! clocks agree, and what the peer says of itself.

use crate::relief::{Peers, Vitals};
use crate::{Now, timing};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::limits::CLOCK_SKEW;
use tidewater_model::{NodeId, Timestamp};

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

#[derive(Clone, Default)]
struct Contact {
    /// Its last stamp, and when that arrived.
    heard: Option<(u64, Duration)>,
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
    vitals: Option<Arc<Vitals>>,
    /// When it is next told this node's.
    vitals_due_at: Duration,
}

#[derive(Clone, Default)]
pub(crate) struct Contacts {
    origin: u64,
    peers: BTreeMap<NodeId, Contact>,
    /// A bit for each window in which this node had cause to be late.
    excused_windows: u32,
    /// When this node's clock was last seen to have been set.
    stepped_at: Duration,
    /// What they are told of this node.
    pub own_lateness: u8,
    pub own_condition: Condition,
    own_vitals: Vitals,
}

impl Contacts {
    pub fn new(origin: u64) -> Self {
        Self { origin, ..Self::default() }
    }

    /// Differs at each start of the node.
    pub fn run(&self) -> u32 {
        self.origin as u32
    }

    fn stamp(&self, now: Now) -> u64 {
        self.origin.wrapping_add(now.steady.as_micros() as u64)
    }

    pub fn note_for(&self, to: NodeId, now: Now) -> ClockNote {
        // Another loop may have heard the peer since this one read the clock.
        let held = |at| now.steady.saturating_sub(at).as_micros() as u64;
        let heard = self.peers.get(&to).and_then(|peer| peer.heard);
        ClockNote {
            stamp: self.stamp(now),
            wall: now.wall,
            echo: heard.map(|(theirs, at)| (theirs, held(at))),
            lateness: self.own_lateness,
            condition: self.own_condition,
        }
    }

    /// Peers hear at once of what changes who leads or who is sent entries.
    pub fn set_own_vitals(&mut self, vitals: Vitals) {
        let (before, now) = (std::mem::replace(&mut self.own_vitals, vitals), &self.own_vitals);
        let room = |it: &Vitals| (it.is_full, it.has_ample_room);
        if room(&before) != room(now) || before.lent != now.lent {
            self.peers.values_mut().for_each(|it| it.vitals_due_at = Duration::ZERO);
        }
    }

    pub fn vitals_if_due(&mut self, to: NodeId, now: Now) -> Option<&Vitals> {
        let peer = self.peers.get_mut(&to).filter(|it| now.steady >= it.vitals_due_at)?;
        peer.vitals_due_at = now.steady + timing::CLOCK_NOTE;
        Some(&self.own_vitals)
    }

    pub fn hear_vitals(&mut self, from: NodeId, vitals: Box<Vitals>) {
        self.peers.entry(from).or_default().vitals = Some(vitals.into());
    }

    /// Returns whether what is known of the peer's clock has changed.
    pub fn hear(&mut self, from: NodeId, note: &ClockNote, now: Now) -> bool {
        let stamp = self.stamp(now);
        let peer = self.peers.entry(from).or_default();
        peer.heard = Some((note.stamp, now.steady));
        (peer.lateness, peer.condition, peer.silent_windows) = (note.lateness, note.condition, 0);
        let Some((ours, held)) = note.echo else { return false };
        let sample = Duration::from_micros(stamp.wrapping_sub(ours).saturating_sub(held));
        if sample > timing::LONGEST_ROUND_TRIP {
            return false;
        }
        let best = *peer.best_round_trip.insert(peer.best_round_trip.unwrap_or(sample).min(sample));
        peer.late_windows |= u32::from(sample > best + timing::LATE);
        // Falls at once and rises slowly, so that it follows the link and not a queue.
        let known = peer.round_trip.unwrap_or(sample).min(sample);
        peer.round_trip = Some(known + (sample - known) / 8);
        // This loop read the wall clock before another saw it set.
        if now.steady < self.stepped_at {
            return false;
        }

        // The note took between nothing and the whole round trip, so the peer's clock is ahead by
        // something in this range. A range that straddles the limit changes no verdict.
        let least = note.wall.0.saturating_sub(now.wall.0);
        let most = least.saturating_add(sample.as_micros() as i64);
        let (limit, before) = (CLOCK_SKEW.as_micros() as i64, (peer.agrees, peer.has_agreed));
        if least > limit || most < -limit {
            peer.agrees = Some(false);
        } else if least >= -limit && most <= limit {
            (peer.agrees, peer.has_agreed) = (Some(true), true);
        } else {
            peer.agrees.get_or_insert(least.midpoint(most).abs() <= limit);
        }
        before != (peer.agrees, peer.has_agreed)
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

    /// This node's clock has been set, so no peer is taken to agree with it until one is seen to.
    pub fn note_step(&mut self, now: Now) {
        self.stepped_at = self.stepped_at.max(now.steady);
        self.peers.values_mut().for_each(|it| (it.agrees, it.has_agreed) = (Some(false), false));
    }

    /// `None` unless the peer has been heard in the last second.
    fn heard(&self, node: NodeId) -> Option<&Contact> {
        let peer = self.peers.get(&node).filter(|it| it.best_round_trip.is_some());
        peer.filter(|it| it.silent_windows < timing::SILENT_WINDOWS)
    }

    pub fn condition(&self, node: NodeId) -> Option<Condition> {
        Some(self.heard(node)?.condition)
    }

    pub fn vitals(&self, node: NodeId) -> Option<&Vitals> {
        self.heard(node)?.vitals.as_deref()
    }

    pub fn is_nearby(&self, node: NodeId) -> bool {
        self.heard(node).and_then(|it| it.best_round_trip).is_some_and(|it| it < timing::NEARBY)
    }

    pub fn vitals_of(&self, nodes: impl Iterator<Item = NodeId>) -> Peers<'_> {
        nodes.filter_map(|node| Some((node, self.vitals(node)?))).collect()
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
