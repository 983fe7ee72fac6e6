//! What the owner tells Raft of the node's work and its disk, and the verdicts that it gets back.

use super::Raft;
use crate::fitness::{Unfit, can_be_spared, can_carry_on};
use crate::group::RaftGroup;
use crate::relief::{Answers, Cores, Seat};
use crate::watch::{Report, Watch};
use crate::{FIRST_LOOP, timing};
use std::time::Duration;
use tidewater_model::fitness::EdgeFitness;
use tidewater_model::{GroupId, NodeId};

/// The weight of the last heartbeat in a group's rate of calls.
const WEIGHT_OF_A_BEAT: f32 = 0.1;

/// For the threads that measure the machine.
#[derive(Clone)]
pub struct Gauges(Watch);

impl Gauges {
    /// Ends a [window](crate::relief::WINDOW), which has lasted for `span`.
    pub fn note_cores(&self, cores: Cores, span: Duration) {
        self.0.lock().end_window(cores, span);
    }

    /// Takes the time of a [probe](crate::Disk::probe).
    pub fn note_probe(&self, took: Duration) {
        self.0.lock().fitness.disk_faults.note_probe(took);
    }
}

impl Raft {
    /// Every loop reports on its own groups, and the first passes the verdict.
    pub(super) fn review_fitness(&mut self) {
        self.cx.watch.lock().advance(self.time.steady);
        if self.id == FIRST_LOOP {
            let oldest_call = self.disk.oldest_call();
            self.cx.change_watch(|it| it.fitness.disk.look(oldest_call, it.now));
        }
        let seats = self.take_seats();
        let (cx, groups) = (&self.cx, self.groups.values().map(|slot| &slot.group));
        let homes = groups.filter(|it| it.id != GroupId::CATALOG);
        let is_spared = |group: &RaftGroup| can_be_spared(group.log.members(), &cx.peers);
        let is_slow = |group: &RaftGroup| {
            group.are_all_others(|peer| cx.fitness.disk_faults.is_slower_than(peer), cx)
        };
        let report = Report {
            standings: homes.clone().map(|it| it.standing(cx)).collect(),
            is_spared: homes.clone().any(is_spared),
            others_carry_on: homes.clone().any(|it| can_carry_on(it.log.members(), &cx.peers)),
            is_hung: homes.clone().any(|it| it.is_hung(cx)),
            others_have_room: homes
                .clone()
                .any(|it| it.are_all_others(|its| its.has_ample_room, cx)),
            is_slow_to_read: homes.clone().any(|it| is_slow(it) && is_spared(it)),
            peers: homes.flat_map(|it| it.log.members().all()).collect(),
            seats,
        };
        let mut watched = self.cx.watch.lock();
        watched.reports[self.id] = report;
        watched.answers += std::mem::take(&mut self.answers);
        watched.reads += std::mem::take(&mut self.reads);
        watched.cluster_version = watched.cluster_version.max(self.cx.peers.cluster_version);
        self.cx.peers.cluster_version = watched.cluster_version;
        drop(watched);
        if self.id == FIRST_LOOP {
            let is_stopping = self.cx.abdicated;
            self.cx.change_watch(|it| it.review(is_stopping));
        }
    }

    fn take_seats(&mut self) -> Vec<Seat> {
        let homes = self.groups.values_mut().filter(|it| it.group.id != GroupId::CATALOG);
        let seats = homes.map(|slot| {
            let rate = std::mem::take(&mut slot.calls) as f32 / timing::HEARTBEAT.as_secs_f32();
            slot.rate += WEIGHT_OF_A_BEAT * (rate - slot.rate);
            let heirs = slot.group.able_neighbours(&self.cx);
            let calls = heirs.is_some().then_some(slot.rate);
            Seat { group: slot.group.id, calls, heirs: heirs.unwrap_or_default() }
        });
        seats.collect()
    }

    pub fn gauges(&self) -> Gauges {
        Gauges(self.cx.watch.clone())
    }

    /// The longest that a call to a peer's disk has lately waited, if the peer is heard.
    pub fn disk_wait_of(&self, peer: NodeId) -> Duration {
        self.cx.peers.condition(peer).unwrap_or_default().disk_wait()
    }

    /// Why clients would do better at another node, if they would.
    pub fn unfit(&self) -> Option<Unfit> {
        self.cx.fitness.verdict(self.cx.fitness_at)
    }

    pub fn fitness(&self) -> EdgeFitness {
        let (fitness, now) = (&self.cx.fitness, self.cx.fitness_at);
        EdgeFitness {
            load: fitness.relief.load(now),
            lent_groups: fitness.relief.lent().count() as u32,
            ailments: fitness.ailments(now).collect(),
        }
    }

    /// Whether this node has told its leaders to go without it.
    pub fn has_full_disk(&self) -> bool {
        self.cx.fitness.disk_faults.is_full
    }

    /// Whether this leader sends a member no entries, since that one's disk is full and the others will do.
    pub fn goes_without(&self, group: GroupId, member: NodeId) -> bool {
        self.group(group).is_some_and(|group| group.goes_without(member, &self.cx))
    }

    /// Says that the node gets much work done just now. It is not called slow meanwhile, since
    /// the work would follow its groups to their next leader.
    pub fn note_busy(&mut self) {
        let mut watched = self.cx.watch.lock();
        watched.advance(self.time.steady);
        watched.fitness.busy_until = watched.now + timing::AFTER_WORK;
    }

    /// Says that this node alone loses packets, which its round trips hardly show.
    pub fn note_lost_packets(&mut self) {
        self.cx.change_watch(|it| it.fitness.stand_aside(it.now));
    }

    /// Says how much of the disk is left for writes, and how large the reserve beyond that is.
    pub fn note_room(&mut self, left_bytes: u64, reserve_bytes: u64) {
        self.cx.watch.lock().fitness.disk_faults.room_bytes = Some((left_bytes, reserve_bytes));
    }

    /// A client's call has come for the group.
    pub fn note_call(&mut self, group: GroupId) {
        self.groups.get_mut(&group).into_iter().for_each(|slot| slot.calls += 1);
    }

    pub fn note_answers(&mut self, answers: Answers) {
        self.answers += answers;
    }

    /// A client's call has needed a read of the device.
    pub fn note_read(&mut self) {
        self.reads += 1;
    }
}
