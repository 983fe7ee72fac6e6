//! Has an edge that is short of CPU lend groups to followers that have room. It does no I/O.
//!
//! An edge is judged by what its clients get, and a follower by the CPU that it could still use. A group goes
//! only where it fits, so nothing moves when all are full, and a group that would fill any edge stays.
//!
//! It comes back only once it fits at home again. An edge that was strained takes what it used then as its
//! limit for a while, and for longer after each relapse. So load neither goes back and forth nor round a
//! circle of slow machines. See journal/load-goes-where-there-is-room.md.

mod strain;

pub use crate::vitals::Vitals;
pub use strain::{Answers, Cores, WINDOW, Window};

use crate::spell::{Spell, Terms};
use crate::steps::count;
use crate::timing;
use std::collections::BTreeMap;
use std::time::Duration;
use strain::Windows;
use tidewater_model::fitness::{Ailment, FULL, Fault, Load};
use tidewater_model::{GroupId, NodeId};

const TERMS: Terms =
    Terms { first: timing::PROBATION, least: timing::SAME_FAULT, longest: timing::LONGEST_SPELL };
/// For a limit that only a try can show to be gone.
const CAPPED_TERMS: Terms = Terms { first: timing::RELAPSE, least: timing::RELAPSE, ..TERMS };
/// A group with a smaller share of the edge's calls, than this part of an even one, is not worth a handover.
const LEAST_SHARE: f32 = 0.25;
/// After groups have gone, the edge waits this long to see whether that was enough.
const STEP: Duration = Duration::from_secs(1);
/// A group's load shows at its new leader after this long. One that has not gone by then holds up no other.
const SETTLING: Duration = Duration::from_secs(4);

/// One of the edge's groups of homes.
#[derive(Clone, Debug)]
pub struct Seat {
    pub group: GroupId,
    /// If the edge leads it, the calls that come for it in a second.
    pub calls: Option<f32>,
    /// The followers nearby that are able to lead it.
    pub heirs: Vec<NodeId>,
}

#[derive(Clone)]
struct Loan {
    group: GroupId,
    heir: NodeId,
    /// The part of what the edge served that was the group's, in a second.
    served: f32,
    cores_per_call: f32,
    made_at: Duration,
    gone_at: Option<Duration>,
}

#[derive(Clone, Default)]
pub struct Relief {
    windows: Windows,
    loans: Vec<Loan>,
    /// The cores that the edge had when it was last strained. They are its limit during the spell.
    ceiling: f32,
    strained: Spell,
    strained_at: Option<Duration>,
    swamped: Spell,
    next_return_at: Duration,
}

impl Relief {
    pub fn note(&mut self, window: Window) {
        self.windows.push(window);
    }

    pub fn load(&self, now: Duration) -> Option<Load> {
        let mut load = self.windows.load()?;
        if self.strained.is_on(now) {
            load.spare_cores = load.spare_cores.min(self.ceiling - load.used_cores).max(0.0);
        }
        load.has_been_strained = self.strained_at.is_some_and(|at| now < at + TERMS.longest);
        Some(load)
    }

    /// The follower that a group should go to, if the edge has lent it and still leads it.
    pub fn heir(&self, group: GroupId) -> Option<NodeId> {
        self.loans.iter().find(|it| it.group == group && it.gone_at.is_none()).map(|it| it.heir)
    }

    pub fn lent(&self) -> impl Iterator<Item = GroupId> {
        self.loans.iter().map(|it| it.group)
    }

    pub fn ailment(&self, now: Duration) -> Option<Ailment> {
        self.swamped.is_on(now).then(|| self.swamped.ailment(Fault::ShortOfCpu, now))
    }

    /// What the peers need to know of all this.
    pub fn vitals(&self, seats: &[Seat], peers: &Peers, now: Duration) -> Vitals {
        let strained = peers.values().filter(|it| it.load.is_some_and(|load| load.is_strained));
        let borrowed =
            seats.iter().filter(|seat| peers.values().any(|peer| peer.lent.contains(&seat.group)));
        Vitals {
            load: self.load(now),
            strained_peers: strained.count() as u32,
            lent: self.lent().collect(),
            borrowed: borrowed.filter_map(|seat| Some((seat.group, seat.calls?))).collect(),
            ..Vitals::default()
        }
    }

    /// Call it at least once for each window.
    pub fn review(&mut self, seats: &[Seat], peers: &Peers, now: Duration) {
        self.follow_loans(seats, now);
        let Some(load) = self.windows.load() else { return };
        let roomy = peers.values().filter(|it| it.load.is_some_and(|its| !its.is_full())).count();
        // An edge that has been replaced has no peers, and nothing to be late with.
        let goes_on = seats.is_empty() && self.swamped.is_on(now) && load.is_full();
        let is_alone = self.windows.is_swamped() && roomy >= 2;
        if (is_alone || goes_on) && self.swamped.note(&TERMS, now) {
            tracing::warn!("this node is too short of CPU to keep up as a follower");
        }
        if !load.is_strained {
            return self.take_one_back(peers, now);
        }
        if roomy > 0 && self.windows.is_bad_now() {
            self.strained.note(if self.windows.is_capped() { &CAPPED_TERMS } else { &TERMS }, now);
            (self.ceiling, self.strained_at) = (load.used_cores, Some(now));
            let is_settled =
                |it: &Loan| now >= it.gone_at.map_or(it.made_at + SETTLING, |at| at + STEP);
            if self.loans.iter().all(is_settled) {
                self.lend(&load, seats, peers, now);
            }
        }
    }

    /// Notes the groups that have gone. A loan ends if its group can't go, has come back by an election, or
    /// is no longer the edge's.
    fn follow_loans(&mut self, seats: &[Seat], now: Duration) {
        self.loans.retain_mut(|loan| match seats.iter().find(|it| it.group == loan.group) {
            Some(Seat { calls: Some(_), heirs, .. }) => {
                loan.gone_at.is_none() && heirs.contains(&loan.heir)
            }
            Some(_) => {
                loan.gone_at.get_or_insert(now);
                true
            }
            None => false,
        });
    }

    /// Lends one group, or as many as make up for the refusals. The busiest that fit go first.
    fn lend(&mut self, load: &Load, seats: &[Seat], peers: &Peers, now: Duration) {
        let mut led = Vec::from_iter(seats.iter().filter_map(|it| Some((it, it.calls?))));
        led.sort_by(|a, b| b.1.total_cmp(&a.1));
        let all = led.iter().map(|(_, calls)| calls).sum::<f32>().max(1.0);
        let mut wanted = load.unmet() / (1.0 + load.unmet());
        for (seat, share) in led.iter().map(|(seat, calls)| (seat, calls / all)) {
            if share * (led.len() as f32) < LEAST_SHARE || self.heir(seat.group).is_some() {
                continue;
            }
            let served = share * load.served;
            let rooms = seat.heirs.iter().map(|it| (*it, self.room_at(*it, load, peers, now)));
            let best = rooms.filter(|(_, room)| *room >= served).max_by(|a, b| a.1.total_cmp(&b.1));
            let Some((heir, _)) = best else { continue };
            count("lent");
            let (group, cores_per_call) = (seat.group, load.cores_per_call());
            tracing::warn!(%group, %heir, "this node is short of CPU, so it lends a group");
            self.loans.push(Loan {
                group,
                heir,
                served,
                cores_per_call,
                made_at: now,
                gone_at: None,
            });
            wanted -= share;
            if wanted <= 0.0 {
                break;
            }
        }
    }

    /// How many of this edge's calls in a second the peer could still take.
    fn room_at(&self, node: NodeId, load: &Load, peers: &Peers, now: Duration) -> f32 {
        let Some((peer, its)) = peers.get(&node).and_then(|it| Some((it, it.load?))) else {
            return 0.0;
        };
        let is_unseen = |it: &&Loan| it.gone_at.is_none_or(|at| now < at + SETTLING);
        let promised = self.loans.iter().filter(|it| it.heir == node).filter(is_unseen);
        its.room_for(load, FULL) / peer.strained_peers.max(1) as f32
            - promised.map(|it| it.served).sum::<f32>()
    }

    fn take_one_back(&mut self, peers: &Peers, now: Duration) {
        let rested_at = self.strained_at.unwrap_or_default() + timing::PROBATION;
        let Some(load) = self.load(now).filter(|_| now >= self.next_return_at.max(rested_at))
        else {
            return;
        };
        let fits = |loan: &Loan| {
            let mut borrowed = peers.values().flat_map(|peer| &peer.borrowed);
            let calls = borrowed.find(|it| it.0 == loan.group).map_or(loan.served, |it| it.1);
            calls * loan.cores_per_call < load.free_cores(FULL)
        };
        if let Some(place) = self.loans.iter().position(fits) {
            let group = self.loans.remove(place).group;
            tracing::info!(%group, "this node has room again for a group");
            self.next_return_at = now + 2 * SETTLING;
        }
    }
}

/// What the members of the edge's groups last said, of those that it hears.
pub type Peers<'a> = BTreeMap<NodeId, &'a Vitals>;
