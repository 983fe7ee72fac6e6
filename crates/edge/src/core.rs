//! One of an edge's loops as a state machine: calls, messages, time and finished jobs in, [`Output`]s out.
//!
//! Feed it a burst of input, then call [`Core::take_outputs`]. All that a burst writes to one group
//! shares an entry, and all that it reads shares a confirmation.
//!
//! A loop has its groups to itself, and never waits for another. What is the node's, they share: the log,
//! what is known of peers, SQLite's connections, and the [sums](Tally) that limits are set on.

use crate::buffer::Room;
use crate::cache_share::CacheShare;
use crate::checkpoint::{self, Checkpointer, Rounds};
use crate::chores::UPKEEP_EVERY;
use crate::env::{CallId, Env, Finished, JobKind, Output, PACE, ShipmentId};
use crate::group::Group;
use crate::handover::Handovers;
use crate::home::{Home, SlowTurns};
use crate::leader::Call;
use crate::log_memory::LogMemory;
use crate::pages::Eviction;
use crate::purge::Purging;
use crate::queue::Queue;
use crate::reliability::Reliability;
use crate::replica::{GroupKey, Replica};
use crate::slow_line::{self, SlowLine};
use crate::staged::Staged;
use crate::tally::Tally;
use crate::upgrade_memory::UpgradeMemory;
use crate::{Config, PeerMessage, Read};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeMap;
use std::{io, sync::Arc, time::Duration};
use tidewater_engine::Engine;
use tidewater_model::home::{Electorates, GroupCall, GroupView, LocalGroups, NodeCall, NodeStatus};
use tidewater_model::jurisdictions::Jurisdictions;
use tidewater_model::lineage::Rift;
use tidewater_model::memory::MEMORY;
use tidewater_model::shipping::Receipt;
use tidewater_model::updates::Since;
use tidewater_model::{DbId, GroupId, NodeId, Timestamp};
use tidewater_replication::{Deal, Disk, Event, FIRST_LOOP, Now, Post, Raft, Unfit};

const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// A SQLite connection that goes unused from one sweep to the next is closed.
const SWEEP_EVERY: Duration = Duration::from_secs(120);
/// A group whose records wait this long for the lake leaves its mark with the catalog.
const LATE_FOR_THE_LAKE: Duration = Duration::from_secs(3);
/// No other member is elected while a leader stands still for less than this.
const STALL: Duration = Duration::from_millis(300);
/// Room for a wide app's statements, in the few versions that are in use around a release.
const LEAST_POOL_BYTES: usize = 128 << 20;

pub struct Core {
    pub(crate) env: Env,
    pub(crate) groups: BTreeMap<GroupId, Group>,
    pub(crate) checkpointer: Checkpointer,
    pub(crate) eviction: Eviction,
    pub(crate) handovers: Handovers,
    pub(crate) purging: Purging,
    pub(crate) queue: Queue,
    /// As of the last tick.
    is_log_short: bool,
    local: LocalGroups,
    /// Only the first loop keeps it, and says in `failing_disk` what it has found.
    pub(crate) reliability: Reliability,
    failing_disk: Tally,
    /// What the chunks of large writes hold of the node's budget of memory, until the last has come.
    staged_bytes: Tally,
    /// For the node's metrics.
    groups_led: Tally,
    replicas: Tally,
    next_upkeep: Duration,
    next_sweep: Duration,
    /// `None` while the disk's free space is being measured.
    next_measure: Option<Duration>,
    /// The folders in `parted/`, as of the last measurement.
    parted: Vec<String>,
}

impl Core {
    /// Reads the node's checkpoints and log, and gives its loops in the order of their ids.
    pub fn open(config: Config, disk: Arc<dyn Disk>, now: Now) -> io::Result<Vec<Self>> {
        crate::earlier::convert_all(&*disk, &config)?;
        let found = checkpoint::load_all(&*disk, config.raft.seed)?;
        let bases = found.sound.iter().map(|(replica, base)| (replica.id, base.clone())).collect();
        let mut rafts = Raft::open((config.raft.clone(), config.loops), disk.clone(), bases, now)?;
        let mut deal = rafts[FIRST_LOOP].deal();
        found.damaged.iter().for_each(|group| rafts[deal.deal(*group, None)].reset(*group));
        let is_empty = rafts.iter().all(|raft| raft.groups().is_empty());
        // The log may not have been purged of them before the edge stopped.
        if rafts.iter().flat_map(Raft::left).any(|(group, _)| group != GroupId::CATALOG) {
            rafts[FIRST_LOOP].condemn_log();
        }
        let purging = Purging::open(&*disk, config.loops, is_empty)?;
        let (room, cache_share) =
            (Room::new(&config, disk.free_bytes()?), CacheShare::new(&config));
        let pool_bytes = (config.page_cache_bytes as usize / 4).max(LEAST_POOL_BYTES);
        let engine = Engine::for_homes(config.idempotency_key_life, pool_bytes);
        let (upgrade_memory, rounds) = (UpgradeMemory::new(&config), Rounds::new(config.loops));
        let (local, mut seeds) = (LocalGroups::default(), StdRng::seed_from_u64(config.raft.seed));
        let (tallies, queued_calls): ([Tally; 9], Tally) = Default::default();
        let (slow_counts, log_memory): (slow_line::Counts, LogMemory) = Default::default();
        let empty = |raft| {
            let [doubting_folder, slow_requests, sending_groups, rest @ ..] = tallies.clone();
            let [applied_bytes, large_bytes, staged_bytes, failing_disk, groups_led, replicas] =
                rest;
            let env = Env {
                config: config.clone(),
                disk: disk.clone(),
                room: room.clone(),
                cache_share: cache_share.clone(),
                engine: engine.clone(),
                upgrade_memory: upgrade_memory.clone(),
                random: StdRng::from_rng(&mut seeds),
                ingesters: Vec::new(),
                ingesters_as_of: Default::default(),
                marks: BTreeMap::new(),
                recent_marks: BTreeMap::new(),
                leases: Default::default(),
                boot_clock_ahead_by: Duration::ZERO,
                clock: Default::default(),
                callers: Default::default(),
                log_memory: log_memory.clone(),
                slow_turns: SlowTurns::new(SlowLine::new(config.cores, slow_counts.clone())),
                wants_checkpoint: false,
                wants_burst: false,
                replicas_going_aside: 0,
                on_their_way: Vec::new(),
                last_set_aside: BTreeMap::new(),
                outputs: Vec::new(),
                serial: 0,
                started_at: now.wall,
                doubting_folder,
                slow_requests,
                sending_groups,
                applied_bytes,
                large_bytes,
                now,
                raft,
            };
            Self {
                groups: BTreeMap::new(),
                checkpointer: Checkpointer::new(rounds.clone(), now.steady),
                eviction: Eviction::default(),
                handovers: Handovers::default(),
                purging: purging.clone(),
                queue: Queue::new(queued_calls.clone()),
                is_log_short: false,
                local: local.clone(),
                reliability: Reliability::default(),
                next_upkeep: now.steady,
                next_sweep: now.steady + SWEEP_EVERY,
                next_measure: Some(now.steady),
                parted: Vec::new(),
                staged_bytes,
                failing_disk,
                groups_led,
                replicas,
                env,
            }
        };
        let mut cores = Vec::from_iter(rafts.into_iter().map(empty));
        for (replica, _) in found.sound {
            cores[deal.loop_of(replica.id)].groups.insert(replica.id, Group::new(replica));
        }
        for core in &mut cores {
            core.env.doubting_folder.set(1);
            core.note_left_in_log();
            core.handle_events();
            // No loop admits a write before all have counted what they hold.
            core.count_buffered();
        }
        Ok(cores)
    }

    /// Says which of the node's loops has a group.
    pub fn deal(&self) -> Deal {
        self.env.raft.deal()
    }

    /// Replaces the seed of transaction ids and of SQL's `random()` with one that can't be guessed.
    pub fn set_secret_seed(&mut self, seed: [u8; 32]) {
        self.env.random = StdRng::from_seed(seed);
    }

    pub fn local_groups(&self) -> LocalGroups {
        self.local.clone()
    }

    pub fn set_lakes(&mut self, lakes: Vec<NodeId>) {
        self.env.config.lakes = lakes;
    }

    pub fn set_jurisdictions(&mut self, jurisdictions: &Jurisdictions) {
        if self.env.config.jurisdictions != *jurisdictions {
            self.env.config.jurisdictions = jurisdictions.clone();
            self.groups.values_mut().for_each(|group| group.replica.departures.note_change());
            self.purge_log_if_outside();
        }
    }

    /// Sets the time. Call it before each burst of input.
    pub fn tick(&mut self, now: Now) {
        let now = self.env.clock.correct(now, self.env.boot_clock_ahead_by);
        let has_stalled = now.wall.since(self.env.now.wall) >= STALL;
        self.env.now = now;
        self.env.raft.tick(now);
        self.handle_events();
        for group in self.groups.values_mut().filter(|_| has_stalled) {
            group.home(&mut self.env).iter_mut().for_each(Home::note_stall);
        }
        let was_short = std::mem::replace(&mut self.is_log_short, self.env.raft.is_log_short());
        if self.is_log_short && !was_short {
            self.env.room.disk_free = 0;
            self.groups.values_mut().for_each(|it| it.report_shortage(&mut self.env, false));
        }
    }

    /// The [`Now::steady`] by which `tick` and `take_outputs` must be called again.
    pub fn deadline(&self) -> Duration {
        let now = self.env.now.steady;
        if self.env.wants_burst || !self.queue.is_empty() {
            return now;
        }
        let is_throttled = !self.env.slow_turns.line.is_empty()
            || self.groups.values().any(|it| it.is_stirred && it.is_throttled(now));
        let pace = if is_throttled { now + PACE } else { Duration::MAX };
        self.env.raft.deadline().min(self.next_upkeep).min(pace).min(self.env.clock.deadline())
    }

    /// Begins a call at once, ahead of any that [are queued](Core::queue_call).
    pub fn group_call(&mut self, id: CallId, from: NodeId, group: GroupId, what: GroupCall) {
        let confirmed = match what {
            GroupCall::Sql { witness: Some(term), .. } => {
                self.env.raft.is_confirmed_by(group, from, term)
            }
            _ => false,
        };
        let call = Call::new(id, self.env.now.steady, confirmed, what);
        match self.groups.get_mut(&group).and_then(|group| group.home(&mut self.env)) {
            Some(mut home) => home.dispatch(call),
            None => self.env.reply(id, Err(self.env.not_leader(group))),
        }
    }

    /// This loop's part of the node's answer. Every loop must be asked: see [`Survey`](crate::Survey).
    pub fn node_call(&mut self, call: NodeCall) -> NodeStatus {
        match call {
            NodeCall::Locate { names, groups } => return self.locate(names, groups),
            NodeCall::FoundGroup(route) => {
                if route.members.contains(&self.env.me()) {
                    self.env.raft.found(route.group, &route.members);
                    self.handle_events();
                }
                if let Some(group) = self.groups.get_mut(&route.group) {
                    group.founded_in = Some(route.region);
                }
            }
            NodeCall::ForgetLeaving(group) => self.env.raft.forget_leaving(group),
            NodeCall::FoundWithout(group, absent) => self.env.raft.found_without(group, &absent),
            NodeCall::DeclareDead(nodes) => self.env.raft.declare_dead(&nodes),
            NodeCall::Dissolve(groups) => groups.iter().for_each(|id| self.env.raft.dissolve(*id)),
            NodeCall::WriteOff(groups) => {
                for (id, group) in self.groups.iter_mut().filter(|(id, _)| groups.contains(id)) {
                    self.env.raft.write_off(*id);
                    if let Some(mut home) = group.home(&mut self.env) {
                        home.stop(Rift::WrittenOff);
                    }
                }
            }
            NodeCall::CutOffFromLake(groups) => self.env.raft.set_avoided(&groups),
            NodeCall::RecentMarks(marks) => self.env.recent_marks.extend(marks.into_inner()),
            NodeCall::Marks(marks) => {
                let now = self.env.now.steady;
                self.env.marks.extend(marks.into_iter().map(|(group, mark)| (group, (now, mark))));
            }
            NodeCall::Vouch(ref region) | NodeCall::VouchWithoutLease(ref region) => {
                let mut status = self.status();
                if matches!(call, NodeCall::Vouch(_)) {
                    status.granted_lease = self.grant_lease(region.as_ref());
                }
                status.unvouched.retain(|(_, of)| region.as_ref().is_none_or(|it| it == of));
                for (group, _) in &status.unvouched {
                    tracing::warn!(%group, "an operator has vouched for the group");
                    self.env.raft.vouch(*group);
                }
                // A written-off group that waits for a member may have applied nothing yet.
                let here = &self.env.config.region;
                for &(id, _) in &status.coming_back {
                    let of = self.groups[&id].replica.state.region.as_ref().unwrap_or(here);
                    if region.as_ref().is_none_or(|it| it == of) {
                        self.env.raft.note_disks_are_current(id);
                        let is_written_off = self.env.raft.is_written_off(id);
                        status.unvouched.extend(is_written_off.then(|| (id, of.clone())));
                    }
                }
                return status;
            }
            NodeCall::Purge(order) => {
                let (purged, residue) = (Some(self.purge(order)), self.residue());
                return NodeStatus { purged, residue, ..NodeStatus::default() };
            }
            NodeCall::Status => {}
        }
        self.handle_events();
        self.status()
    }

    pub fn raft_post(&mut self, post: Post) {
        self.env.raft.receive(post);
        self.handle_events();
    }

    /// A hint that a peer's process is gone. A wrong one does no harm.
    pub fn peer_stopped(&mut self, node: NodeId) {
        self.env.raft.peer_stopped(node);
    }

    /// A hint that a peer is alive, and that its heartbeats wait behind other bytes.
    pub fn peer_is_backlogged(&mut self, node: NodeId) {
        self.env.raft.peer_is_backlogged(node);
    }

    pub fn peer_message(&mut self, from: NodeId, message: PeerMessage) {
        match self.groups.get_mut(&message.group) {
            Some(group) => group.receive(&mut self.env, from, message.body),
            None => crate::moves::redirect(&mut self.env, message.group, from, message.body),
        }
    }

    /// Takes the outcome of an [`Output::Ship`]: `None` if the call failed.
    pub fn receipt(&mut self, id: ShipmentId, receipt: Option<Receipt>) {
        if let Some(group) = self.groups.get_mut(&id.group)
            && !group.inquiry.hear(&mut self.env, id, receipt.as_ref())
            && let Some(mut home) = group.home(&mut self.env)
        {
            home.take_receipt(id.number, receipt);
        }
    }

    /// The outcome of an [`Output::Ship`] that a lake node put off only because it was busy.
    pub fn lake_is_busy(&mut self, id: ShipmentId) {
        self.receipt(id, None);
        if let Some(home) = self.groups.get_mut(&id.group).and_then(|g| g.home(&mut self.env)) {
            home.leader.shipper.backlog.note_lake_is_busy(home.env.now.steady);
        }
    }

    pub fn finish(&mut self, finished: Finished) {
        finished.0(self);
        // It may have freed what any of them waits for.
        self.stir_all();
        self.handle_events();
    }

    /// Hands over every group that this node leads, for a clean stop.
    pub fn abdicate(&mut self) {
        // What has begun on other threads is finished first.
        for (id, _) in self.groups.iter().filter(|_| self.env.slow_requests.own() > 0) {
            self.env.raft.set_unfinished(*id, true);
        }
        self.pace_handovers(true);
        self.env.raft.abdicate();
    }

    /// Whether this loop has the group, and has not heard that it is written off.
    pub fn may_serve(&self, group: GroupId) -> bool {
        self.groups.contains_key(&group) && !self.env.raft.is_written_off(group)
    }

    /// Whether some caller still depends on this node as a leader.
    pub fn is_leading(&self) -> bool {
        self.groups.values().any(Group::is_leading)
    }

    /// The reads that have been asked for so far. They promise nothing, so they needn't wait for the burst's end.
    pub fn take_reads(&mut self) -> impl Iterator<Item = Read> {
        let reads = self.env.outputs.extract_if(.., |it| matches!(it, Output::Read(_)));
        reads.filter_map(|it| if let Output::Read(read) = it { Some(read) } else { None })
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        self.env.wants_burst = false;
        self.env.release_held_replies();
        self.begin_queued_calls();
        if self.env.now.steady >= self.next_upkeep {
            self.next_upkeep = self.env.now.steady + self.env.raft.until_next(UPKEEP_EVERY);
            self.stir_all();
            self.upkeep();
        }
        self.give_slow_turns();
        loop {
            self.stir_with_raft();
            self.groups.values_mut().for_each(|group| group.propose(&mut self.env));
            for (to, message) in self.env.raft.take_messages() {
                self.env.outputs.push(Output::Raft(to, message));
            }
            self.handle_events();
            stirred(&mut self.groups).for_each(|group| group.release_confirmed(&mut self.env));
            if !stirred(&mut self.groups).any(|group| group.has_more_to_propose()) {
                break;
            }
        }
        if self.env.replicas_going_aside == 0 {
            self.env.outputs.extend(self.env.raft.take_writing().map(Output::Log));
        }
        self.count_buffered();
        let cached = self.cache_bytes();
        self.shrink_caches();
        self.env.cache_share.note_held(cached, self.cache_bytes());
        self.env.start_recalls();
        for group in stirred(&mut self.groups) {
            group.show(&self.env, &self.local);
            group.is_stirred = group.is_throttled(self.env.now.steady);
        }
        std::mem::take(&mut self.env.outputs)
    }

    fn stir_all(&mut self) {
        self.groups.values_mut().for_each(|group| group.is_stirred = true);
    }

    /// A term changes only in a group that Raft names here, so every new term is shown before it is sent.
    fn stir_with_raft(&mut self) {
        for id in self.env.raft.stirred() {
            self.groups.get_mut(id).into_iter().for_each(|group| group.is_stirred = true);
        }
    }

    fn count_buffered(&mut self) {
        self.env.room.buffered.set(self.groups.values().map(Group::buffered_bytes).sum());
    }

    fn cache_bytes(&self) -> u64 {
        self.groups.values().map(Group::cache_bytes).sum()
    }

    /// The revocations that its groups have loaded or applied since the last call.
    pub fn take_revocations(&mut self) -> Vec<(DbId, Timestamp)> {
        let censuses = self.groups.values_mut().map(|group| &mut group.replica.census);
        censuses.flat_map(|census| std::mem::take(&mut census.revocations)).collect()
    }

    pub(crate) fn group_by_key(&mut self, key: GroupKey) -> Option<(&mut Group, &mut Env)> {
        let group = self.groups.get_mut(&key.id).filter(|group| group.key() == key)?;
        Some((group, &mut self.env))
    }

    fn handle_events(&mut self) {
        while let Some(event) = self.env.raft.next_event() {
            let env = &mut self.env;
            match event {
                Event::Joined { group } => {
                    let empty = || Group::new(Replica::empty(group, env.random.random()));
                    self.groups.entry(group).or_insert_with(empty).tell_raft_of_rift(env);
                }
                Event::Committed { group, id, data } => {
                    joined(&mut self.groups, group).apply(env, id, &data);
                }
                Event::Leading { group, term } => joined(&mut self.groups, group).lead(env, term),
                Event::Deposed { group } => joined(&mut self.groups, group).step_down(env),
                Event::NeedsCopy { group, member } => {
                    joined(&mut self.groups, group).start_copy(env, member);
                }
                Event::Removed { group } => {
                    self.purge_log_of(group);
                    self.close(group);
                    checkpoint::remove_group(&mut self.env, group);
                }
                Event::Parted { group, log, served } => {
                    self.close(group);
                    checkpoint::set_aside(&mut self.env, group, log, served);
                }
            }
        }
    }

    fn close(&mut self, id: GroupId) {
        self.local.set(id, None);
        if let Some(group) = self.groups.remove(&id) {
            group.close(&mut self.env);
        }
    }

    fn upkeep(&mut self) {
        let versions = self.groups.values().map(|group| group.replica.state.cluster_version);
        self.env.raft.learn_cluster_version(versions.max().unwrap_or_default());
        let leaders = self.groups.values().filter_map(Group::leader);
        self.env.sending_groups.set(leaders.filter(|it| it.moves.is_sending()).count() as u64);
        let mut homes = self.groups.iter().filter(|(id, _)| **id != GroupId::CATALOG);
        let doubts = homes.any(|(_, group)| group.may_be_old_copy(&self.env));
        self.env.doubting_folder.set(doubts.into());
        self.groups.values_mut().for_each(|group| group.upkeep(&mut self.env));
        self.tend_slow_turns();
        self.env.log_memory.upkeep(self.env.now.steady, |(group, id)| {
            self.groups.get(&group).is_some_and(|it| it.replica.state.staged.contains_key(&id))
        });
        self.report_room();
        self.tend_inheritances();
        self.pace_handovers(self.env.raft.has_abdicated());
        self.tend_purge();
        self.tend_checkpoint();
        self.env.bound_held_log();
        if self.next_measure.take_if(|due| *due <= self.env.now.steady).is_some() {
            self.measure();
        }
        if self.next_sweep <= self.env.now.steady && self.env.raft.loop_id() == FIRST_LOOP {
            self.next_sweep = self.env.now.steady + SWEEP_EVERY;
            let engine = self.env.engine.clone();
            self.env.spawn(JobKind::Any, move |_| engine.close_unused(), |_, ()| {});
        }
        // It comes last, since Raft then lacks a group that is not closed yet.
        self.groups.values_mut().for_each(|group| group.make_room_for_a_copy(&mut self.env));
    }

    fn measure(&mut self) {
        self.env.room.forget_old_reports(self.env.now.steady);
        // Only what the log holds counts here, as that drains whatever the leaders do.
        let staged = self.groups.values().flat_map(|group| group.replica.state.staged.values());
        self.staged_bytes.set(staged.map(Staged::counted_bytes).sum::<usize>() as u64);
        let held = (self.env.large_bytes.total() + self.staged_bytes.total()) as usize;
        let is_short_of_memory = held > MEMORY.limit_bytes() / 4 * 3;
        for group in self.groups.values_mut() {
            group.report_shortage(&mut self.env, is_short_of_memory);
            group.scrub_some(&mut self.env);
        }
        self.env.cache_share.review();
        let sum = |of: fn(&Group) -> u64| self.groups.values().map(of).sum();
        self.groups_led.set(sum(|group| group.is_leading().into()));
        self.replicas.set(sum(|group| group.replica.state.databases.len() as u64));
        metrics::gauge!("tidewater_buffer_bytes").set(self.env.room.buffered.total() as f64);
        metrics::gauge!("tidewater_page_cache_bytes").set(self.env.cache_share.node_bytes() as f64);
        metrics::gauge!("tidewater_groups_led").set(self.groups_led.total() as f64);
        metrics::gauge!("tidewater_replicas").set(self.replicas.total() as f64);
        self.measure_disk();
    }

    pub(crate) fn measure_disk(&mut self) {
        let look = |disk: &dyn Disk| (disk.free_bytes(), disk.list("parted"));
        self.env.spawn(JobKind::Any, look, |core, (free, parted)| {
            if let Ok(parted) = parted {
                core.parted = parted;
            }
            let free = free.unwrap_or(core.env.room.disk_free);
            core.env.room.disk_free = if core.env.raft.is_log_short() { 0 } else { free };
            if core.env.raft.loop_id() == FIRST_LOOP {
                let (read_errors, now) = (core.env.disk.read_errors(), core.env.now.steady);
                core.failing_disk.set(core.reliability.is_failing(read_errors, now).into());
            }
            let is_failing = core.failing_disk.total() > 0;
            // Reads may need an upgrade, which only a leader with room can log.
            let is_full = !core.env.room.has_disk_reserve();
            core.env.raft.set_avoids_leading(is_failing || is_full);
            core.next_measure = Some(core.env.now.steady + MEASURE_EVERY);
        });
    }

    fn status(&self) -> NodeStatus {
        let waiting = |group: &GroupId| {
            let nodes = self.env.raft.status(*group)?.waiting_for;
            (!nodes.is_empty()).then_some((*group, nodes))
        };
        let led = self.groups.iter().filter(|(_, group)| group.is_leading());
        let states = self.groups.values().map(|group| &group.replica.state);
        let heard = states.map(|it| it.lineage.known_snapshot(it.region.is_some()));
        let unvouched = led.clone().filter(|(_, group)| group.awaits_witness(&self.env));
        let on_copies = unvouched.clone().map(|(id, _)| *id);
        let unvouched = unvouched.map(|(id, group)| {
            let region = group.replica.state.region.clone().filter(|_| *id != GroupId::CATALOG);
            (*id, region.unwrap_or_default())
        });
        let is_late = |time| self.env.now.wall.since(time) >= LATE_FOR_THE_LAKE;
        let late =
            led.clone().filter(|(_, group)| group.replica.buffer.oldest().is_some_and(is_late));
        // An old copy's mark would be held against the newest.
        let late = late.filter(|(_, it)| {
            it.leader().is_some_and(|leader| leader.is_trusted(&self.env, &it.replica))
        });
        let electorates = |group: &GroupId| {
            let status = self.env.raft.status(*group)?;
            let last = (status.last.term, status.last.index);
            let mut dead = status.electorates.concat();
            dead.retain(|node| self.env.raft.is_dead(*node));
            Some(Electorates { group: *group, last, sets: status.electorates, dead })
        };
        let has_shipped = self.groups.values().filter_map(Group::leader).any(|it| it.has_shipped());
        NodeStatus {
            has_shipped: Some(Since::always(has_shipped)),
            electorates: self.groups.keys().filter_map(electorates).collect(),
            left: self.env.raft.left().map(|(group, at)| (group, (at.term, at.index))).collect(),
            unvouched: unvouched.collect(),
            on_copies: on_copies.filter(|id| self.env.raft.rests_on_copies(*id)).collect(),
            late_marks: late.map(|(id, it)| (*id, it.replica.state.lineage.last_mark())).collect(),
            groups: self.groups.keys().copied().collect(),
            leading: led.map(|(id, _)| *id).collect(),
            coming_back: self.groups.keys().filter_map(waiting).collect(),
            disputes: self.env.raft.disputes(),
            buffer_bytes: self.env.room.buffered.total(),
            buffer_cap_bytes: self.env.config.buffer_bytes,
            disk_free_bytes: self.env.room.disk_free,
            has_hung_disk: self.env.raft.unfit() == Some(Unfit::HungDisk),
            fitness: self.fitness(),
            residue: self.residue(),
            parted: Some(Since::always(self.parted.clone())),
            heard: heard.max().unwrap_or_default(),
            lease: self.lease_left().zip(self.env.config.lease),
            ..NodeStatus::default()
        }
    }

    fn locate(&self, names: Vec<String>, mut groups: Vec<GroupId>) -> NodeStatus {
        let mut found = Vec::new();
        let is_fenced =
            |group: &Group| group.replica.state.lineage.stopped == Some(Rift::WrittenOff);
        for (id, group) in self.groups.iter().filter(|(_, group)| !is_fenced(group)) {
            for name in &names {
                found.extend(group.replica.named(name).map(|db| (name.clone(), db, *id)));
            }
        }
        groups.extend(found.iter().map(|(_, _, group)| *group));
        groups.sort_unstable();
        groups.dedup();
        let view = |group| {
            let status = self.env.raft.status(group)?;
            let (term, leader, members) = (status.term, status.leader, status.members.voters);
            Some(GroupView { group, term, leader, members })
        };
        let views = groups.into_iter().filter_map(view).collect();
        NodeStatus { found, views, ..NodeStatus::default() }
    }
}

fn stirred(groups: &mut BTreeMap<GroupId, Group>) -> impl Iterator<Item = &mut Group> {
    groups.values_mut().filter(|group| group.is_stirred)
}

fn joined(groups: &mut BTreeMap<GroupId, Group>, id: GroupId) -> &mut Group {
    groups.get_mut(&id).expect("a group is joined before anything happens in it")
}
