//! Decides whether lost packets are this edge's fault. It does no I/O, and decides speed, never safety.
//!
//! A link has two ends. The edge at fault loses packets with most of its neighbours, while two of those
//! have measured that their other links are clean. So loss that all share sets nobody aside.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use tidewater_model::NodeId;
use tidewater_net::Segments;

const ROUNDS_KEPT: usize = 15;
/// A neighbour that has said nothing for this long is down or cut off, which is noticed otherwise.
const SILENT_ROUNDS: u32 = 6;
/// A link is lossy from one packet in this many, and so many in all.
const LOSSY: (i64, i64) = (50, 8);
/// It is in doubt above one packet in this many, and clean once as many have gone without doubt.
const DOUBTFUL: i64 = 200;

/// What an edge tells a neighbour in each round. Only a packet's sender knows that it was lost.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Note {
    /// Of what it sends to that neighbour.
    quality: Quality,
    /// It takes clients, and most of its other links are clean.
    is_sound: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Quality {
    Lossy,
    Doubtful,
    Untried,
    Clean,
}

#[derive(Default)]
struct Link {
    rounds: VecDeque<Segments>,
    heard: Option<Note>,
    silent_rounds: u32,
}

impl Link {
    fn outward(&self) -> Quality {
        let Segments { sent, lost, .. } = self.rounds.iter().copied().sum();
        let loses_many = lost * LOSSY.0 >= sent && lost >= LOSSY.1;
        if self.is_often(|it| it.is_stuck) || loses_many && self.is_often(|it| it.lost > 0) {
            Quality::Lossy
        } else if lost * DOUBTFUL > sent {
            Quality::Doubtful
        } else if sent < DOUBTFUL {
            Quality::Untried
        } else {
            Quality::Clean
        }
    }

    /// One burst, as when a queue overflows, is no reason to leave for half a minute.
    fn is_often(&self, is_bad: impl Fn(&&Segments) -> bool) -> bool {
        self.rounds.iter().filter(is_bad).count() >= ROUNDS_KEPT / 3
    }
}

#[derive(Default)]
pub struct Judge(BTreeMap<NodeId, Link>);

impl Judge {
    pub fn hear(&mut self, from: NodeId, note: Note) {
        if let Some(link) = self.0.get_mut(&from) {
            (link.heard, link.silent_rounds) = (Some(note), 0);
        }
    }

    /// Takes what was sent to each neighbour in this round.
    pub fn end_round(&mut self, sent: impl Iterator<Item = (NodeId, Segments)>) {
        let mut earlier = std::mem::take(&mut self.0);
        for (neighbour, mut segments) in sent {
            let mut link = earlier.remove(&neighbour).unwrap_or_default();
            if link.silent_rounds >= SILENT_ROUNDS {
                link = Link::default();
            }
            // After a cut, TCP waits for its next timeout though the link is well again.
            segments.is_stuck &= link.silent_rounds == 0 && link.rounds.len() == ROUNDS_KEPT;
            link.silent_rounds += 1;
            link.rounds.truncate(ROUNDS_KEPT - 1);
            link.heard.inspect(|_| link.rounds.push_front(segments));
            self.0.insert(neighbour, link);
        }
    }

    /// Each neighbour that is heard, with the worse of the link's two ways, and whether it is sound.
    fn heard(&self) -> impl Iterator<Item = (NodeId, Quality, bool)> + Clone {
        self.0.iter().filter_map(|(id, link)| {
            link.heard.map(|note| (*id, link.outward().min(note.quality), note.is_sound))
        })
    }

    pub fn note_for(&self, neighbour: NodeId, is_ready: bool) -> Note {
        let others = self.heard().filter(|(id, ..)| *id != neighbour);
        let clean = others.clone().filter(|(_, quality, _)| *quality == Quality::Clean);
        let quality = self.0.get(&neighbour).map_or(Quality::Untried, Link::outward);
        Note { quality, is_sound: is_ready && 2 * clean.count() > others.count() }
    }

    /// While any link is in doubt all are tried, since the verdict rests on comparing them.
    pub fn to_probe(&self) -> Vec<NodeId> {
        let has_doubts = self.heard().any(|(_, quality, _)| quality <= Quality::Doubtful);
        self.heard().filter(|_| has_doubts).map(|(id, ..)| id).collect()
    }

    pub fn is_at_fault(&self) -> bool {
        let lossy = self.heard().filter(|(_, quality, _)| *quality == Quality::Lossy);
        2 * lossy.clone().count() > self.heard().count()
            && lossy.filter(|(.., is_sound)| *is_sound).count() >= 2
    }
}
