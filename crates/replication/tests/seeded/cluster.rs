//! A cluster of [`Raft`]s in one thread, each under the least owner that uses the whole API: its
//! state is a hash of the entries, with checkpoints and copies. Safety is asserted at every event.

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::{io, sync::Arc, time::Duration};
use tidewater_formats::codec;
use tidewater_model::updates::ClusterVersion;
use tidewater_model::{GroupId, NodeId, Term, Timestamp};
use tidewater_replication::*;

pub fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Checkpoint {
    base: Base,
    hash: u64,
}

#[derive(Default)]
struct Replica {
    applied: Index,
    hash: u64,
    /// Each waiting read's round, and what was committed anywhere when it arrived.
    reads: Vec<(Round, Index)>,
}

pub struct Running {
    pub raft: Raft,
    job: Option<(Duration, Writing)>,
    replicas: BTreeMap<GroupId, Replica>,
}

#[derive(Default)]
pub struct Node {
    pub disk: SimDisk,
    pub running: Option<Running>,
    pub paused_until: Duration,
    pub clock_error_ms: i64,
    pub sync_time: Duration,
}

enum Parcel {
    Raft(Bytes),
    Copy(GroupId, Checkpoint),
}

pub struct Cluster {
    pub rng: SmallRng,
    pub now: Duration,
    pub nodes: BTreeMap<NodeId, Node>,
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    pub latency: Duration,
    /// The chance of each of loss, doubling and long delay.
    pub mischief: f64,
    /// Loses a twentieth of its packets. As over TCP, each holds up its link until it is sent again.
    pub lossy: Option<NodeId>,
    held_until: BTreeMap<(NodeId, NodeId), Duration>,
    pub retain_bytes: u64,
    pub log_room_bytes: u64,
    pub reads_answered: u64,
    pub messages_sent: u64,
    parcels: BTreeMap<(Duration, u64), (NodeId, NodeId, Parcel)>,
    /// Each committed entry with the hash up to it, by whoever applied it first.
    history: BTreeMap<GroupId, Vec<(LogId, u64)>>,
    leaders: BTreeMap<(GroupId, Term), NodeId>,
}

impl Cluster {
    pub fn new(seed: u64, nodes: u32) -> Self {
        let node = || Node { sync_time: ms(1), ..Node::default() };
        Self {
            rng: SmallRng::seed_from_u64(seed),
            now: Duration::ZERO,
            nodes: (1..=nodes).map(|id| (NodeId(id), node())).collect(),
            cuts: BTreeSet::new(),
            latency: Duration::from_micros(200),
            mischief: 0.0,
            lossy: None,
            held_until: BTreeMap::new(),
            retain_bytes: 1 << 20,
            log_room_bytes: 0,
            reads_answered: 0,
            messages_sent: 0,
            parcels: BTreeMap::new(),
            history: BTreeMap::new(),
            leaders: BTreeMap::new(),
        }
    }

    pub fn node(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).unwrap()
    }

    pub fn raft(&mut self, id: NodeId) -> Option<&mut Raft> {
        self.node(id).running.as_mut().map(|running| &mut running.raft)
    }

    fn time_at(&self, id: NodeId) -> Now {
        let wall = self.now.as_micros() as i64 + self.nodes[&id].clock_error_ms * 1000;
        Now { steady: self.now, wall: Timestamp(wall) }
    }

    pub fn start_all(&mut self) {
        for id in self.nodes.keys().copied().collect::<Vec<_>>() {
            self.start(id);
        }
    }

    pub fn start(&mut self, id: NodeId) {
        let disk = self.node(id).disk.clone();
        if self.node(id).running.is_some() {
            return;
        }
        let (mut bases, mut replicas) = (BTreeMap::new(), BTreeMap::new());
        for name in disk.list("state").unwrap() {
            let Ok(group) = name.parse().map(GroupId) else { continue };
            let Checkpoint { base, hash } = read_checkpoint(&disk, group);
            replicas.insert(group, Replica { applied: base.id.index, hash, reads: Vec::new() });
            bases.insert(group, base);
        }
        let config = Config {
            segment_bytes: 2000,
            retain_bytes: self.retain_bytes,
            window_bytes: 2000,
            ..Config::new(id, self.rng.random())
        };
        match Raft::open((config, 1), Arc::new(disk), bases, self.time_at(id)) {
            Ok(mut rafts) => {
                let mut raft = rafts.remove(0);
                raft.set_log_room(self.log_room_bytes);
                // Both layouts of a batch are in use, as just after an update is finalized.
                raft.learn_cluster_version(ClusterVersion(3 + id.0 % 2));
                self.node(id).running = Some(Running { raft, job: None, replicas });
            }
            Err(error) => self.fail(id, &error),
        }
    }

    pub fn crash(&mut self, id: NodeId) {
        self.node(id).running = None;
        self.nodes[&id].disk.crash(&mut self.rng);
    }

    fn fail(&mut self, id: NodeId, error: &io::Error) {
        assert!(self.node(id).disk.has_failed(), "node {id} stopped for no reason: {error}");
        self.crash(id);
    }

    pub fn found(&mut self, group: GroupId, members: &[NodeId]) {
        for &id in members {
            self.act(id, |_, running| {
                running.raft.found(group, members);
                Ok(())
            });
        }
    }

    /// The serving leader with the highest term.
    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        let term = |node: &Node| node.running.as_ref()?.raft.serving(group);
        self.nodes.iter().filter_map(|(&id, node)| Some((term(node)?, id))).max().map(|it| it.1)
    }

    pub fn committed(&self, group: GroupId) -> Index {
        self.history.get(&group).map_or(0, |history| history.len() as Index)
    }

    /// For when every disk is put back to that index.
    pub fn forget_commits_after(&mut self, group: GroupId, index: Index) {
        self.history.entry(group).or_default().truncate(index as usize);
    }

    pub fn write(&mut self, id: NodeId, group: GroupId) {
        let size = self.rng.random_range(1..200);
        let data: Bytes = (0..size).map(|_| self.rng.random::<u8>()).collect();
        self.act(id, |_, running| {
            if let Some(term) = running.raft.serving(group) {
                running.raft.propose(group, term, data).unwrap();
            }
            Ok(())
        });
    }

    pub fn read(&mut self, id: NodeId, group: GroupId) {
        self.act(id, |cluster, running| {
            if running.raft.serving(group).is_some() {
                let read = (running.raft.confirm(group).unwrap(), cluster.committed(group));
                running.replicas.get_mut(&group).unwrap().reads.push(read);
            }
            Ok(())
        });
    }

    /// A read that `via` forwards with its term, in place of a round.
    pub fn read_via(&mut self, via: NodeId, id: NodeId, group: GroupId) {
        let Some(term) = self.raft(via).and_then(|raft| raft.witness(group)) else { return };
        self.act(id, |cluster, running| {
            if running.raft.is_confirmed_by(group, via, term) {
                let read = (Round::default(), cluster.committed(group));
                running.replicas.get_mut(&group).unwrap().reads.push(read);
            }
            Ok(())
        });
    }

    pub fn checkpoint(&mut self, id: NodeId) {
        self.act(id, |cluster, running| {
            for (&group, replica) in &running.replicas {
                let base = running.raft.base(group).unwrap();
                assert_eq!(base.id.index, replica.applied);
                let checkpoint = Checkpoint { base, hash: replica.hash };
                write_checkpoint(&cluster.node(id).disk, group, &checkpoint)?;
                running.raft.checkpointed(group, replica.applied);
            }
            Ok(())
        });
    }

    /// As an owner does that finds its own files damaged.
    pub fn reset(&mut self, id: NodeId, group: GroupId) {
        self.act(id, |cluster, running| {
            if let Some(replica) = running.replicas.get_mut(&group) {
                remove_checkpoint(&cluster.node(id).disk, group)?;
                *replica = Replica::default();
                running.raft.reset(group);
            }
            Ok(())
        });
    }

    /// Gives a node one input, unless it is down or paused, and then takes all its output.
    fn act(&mut self, id: NodeId, input: impl FnOnce(&mut Self, &mut Running) -> io::Result<()>) {
        let (now, time) = (self.now, self.time_at(id));
        let node = self.node(id);
        let is_awake = node.paused_until <= now;
        let Some(mut running) = node.running.take_if(|_| is_awake) else { return };
        running.raft.tick(time);
        if let Some(recall) = running.raft.take_recall() {
            running.raft.finish_recall(recall.run(&node.disk));
        }
        let outcome = (|| {
            self.handle_events(id, &mut running)?;
            input(self, &mut running)?;
            self.handle_events(id, &mut running)?;
            for (to, message) in running.raft.take_messages() {
                self.send(id, to, || Parcel::Raft(message.clone()));
            }
            self.handle_events(id, &mut running)
        })();
        if let Err(error) = outcome {
            return self.fail(id, &error);
        }
        if let Some(writing) = running.raft.take_writing() {
            self.start_writing(id, &mut running, writing);
        }
        self.node(id).running = Some(running);
    }

    fn start_writing(&mut self, id: NodeId, running: &mut Running, mut writing: Writing) {
        writing.seal();
        let takes = self.node(id).sync_time.mul_f64(self.rng.random_range(0.5..1.5));
        running.job = Some((self.now + takes, writing));
    }

    fn send(&mut self, from: NodeId, to: NodeId, parcel: impl Fn() -> Parcel) {
        if self.cuts.contains(&(from, to)) || self.rng.random_bool(self.mischief) {
            return;
        }
        let held_until = self.held_until.entry((from, to)).or_default();
        if self.lossy == Some(from) && *held_until < self.now && self.rng.random_bool(0.05) {
            *held_until = self.now + ms(200);
        }
        let leaves = self.now.max(*held_until);
        for _ in 0..1 + u32::from(self.rng.random_bool(self.mischief)) {
            let is_late = self.rng.random_bool(self.mischief);
            let extra = if is_late { ms(1 << self.rng.random_range(0..13)) } else { ms(0) };
            self.messages_sent += 1;
            let key = (leaves + self.latency + extra, self.messages_sent);
            self.parcels.insert(key, (from, to, parcel()));
        }
    }

    fn handle_events(&mut self, id: NodeId, running: &mut Running) -> io::Result<()> {
        while let Some(event) = running.raft.next_event() {
            match event {
                Event::Joined { group } => _ = running.replicas.entry(group).or_default(),
                Event::Committed { group, id, data } => {
                    self.apply(group, id, &data, running.replicas.get_mut(&group).unwrap());
                }
                Event::Leading { group, term } => {
                    let earlier = self.leaders.insert((group, term), id);
                    assert_eq!(earlier, None, "two leaders in term {term} of group {group}");
                    running.raft.set_whole(group, self.nodes.keys().copied().collect());
                }
                Event::Deposed { group } => running.replicas.get_mut(&group).unwrap().reads.clear(),
                Event::NeedsCopy { group, member } => {
                    let checkpoint = read_checkpoint(&self.node(id).disk, group);
                    self.send(id, member, || Parcel::Copy(group, checkpoint.clone()));
                }
                Event::Removed { group } | Event::Parted { group, .. } => {
                    running.replicas.remove(&group);
                    remove_checkpoint(&self.node(id).disk, group)?;
                }
            }
        }
        for (&group, replica) in &mut running.replicas {
            let confirmed = running.raft.confirmed(group);
            for (_, must_see) in replica.reads.extract_if(.., |read| read.0 <= confirmed) {
                assert!(replica.applied >= must_see, "a stale read at node {id} in group {group}");
                self.reads_answered += 1;
            }
        }
        Ok(())
    }

    fn apply(&mut self, group: GroupId, id: LogId, data: &[u8], replica: &mut Replica) {
        assert_eq!(id.index, replica.applied + 1, "a gap in group {group}");
        let mut hasher = DefaultHasher::new();
        (replica.hash, data).hash(&mut hasher);
        (replica.applied, replica.hash) = (id.index, hasher.finish());
        let history = self.history.entry(group).or_default();
        match history.get(id.index as usize - 1) {
            Some(first) => assert_eq!(*first, (id, replica.hash), "a committed entry changed"),
            None => history.push((id, replica.hash)),
        }
    }

    fn deliver(&mut self, from: NodeId, to: NodeId, parcel: Parcel) {
        self.act(to, |cluster, running| {
            match parcel {
                Parcel::Raft(batch) => {
                    running.raft.deal().sort(from, &batch, |it| running.raft.receive(it))
                }
                Parcel::Copy(group, copy) => {
                    let Some(replica) = running.replicas.get_mut(&group) else { return Ok(()) };
                    if copy.base.id.index > replica.applied {
                        write_checkpoint(&cluster.node(to).disk, group, &copy)?;
                        (replica.applied, replica.hash) = (copy.base.id.index, copy.hash);
                        running.raft.install(group, copy.base);
                    }
                }
            }
            Ok(())
        });
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        loop {
            let due = |(&id, node): (&NodeId, &Node)| {
                let running = node.running.as_ref()?;
                let synced_at = running.job.as_ref().map_or(Duration::MAX, |job| job.0);
                Some((running.raft.deadline().min(synced_at).max(node.paused_until), id))
            };
            let (wake_at, id) = self.nodes.iter().filter_map(due).min().unwrap_or((end, NodeId(1)));
            let parcel = self.parcels.first_entry().filter(|it| it.key().0 < wake_at.min(end));
            if let Some(((at, number), (from, to, parcel))) = parcel.map(|it| it.remove_entry()) {
                self.now = self.now.max(at);
                match self.node(to).paused_until {
                    until if until > at => {
                        _ = self.parcels.insert((until, number), (from, to, parcel))
                    }
                    _ => self.deliver(from, to, parcel),
                }
            } else if wake_at < end {
                self.now = self.now.max(wake_at);
                self.act(id, |cluster, running| {
                    if let Some((_, job)) = running.job.take_if(|job| job.0 <= cluster.now) {
                        if let Some(next) = job.run()?.next {
                            cluster.start_writing(id, running, next);
                        }
                        running.raft.tick(cluster.time_at(id));
                    }
                    Ok(())
                });
            } else {
                self.now = end;
                return;
            }
        }
    }

    /// Runs until `test` passes, and returns how long that took.
    pub fn run_until(
        &mut self,
        limit: Duration,
        test: impl Fn(&mut Self) -> bool,
    ) -> Option<Duration> {
        let start = self.now;
        while !test(self) {
            if self.now > start + limit {
                return None;
            }
            self.run_for(ms(10));
        }
        Some(self.now - start)
    }

    pub fn describe(&self, group: GroupId) -> String {
        let status = |node: &Node| node.running.as_ref().map(|it| it.raft.status(group));
        self.nodes.iter().map(|(id, node)| format!("\n{id}: {:?}", status(node))).collect()
    }

    /// Whether the wanted members, and no others, have the group, with all of its entries, and the
    /// first of them leads.
    pub fn is_settled(&self, group: GroupId) -> bool {
        self.is_settled_but_for(group, |_| false)
    }

    /// The same, except that another may lead in place of those that are `excused`.
    pub fn is_settled_but_for(&self, group: GroupId, excused: impl Fn(NodeId) -> bool) -> bool {
        let status = |id| self.nodes[&id].running.as_ref()?.raft.status(group);
        let Some(leader) = self.leader(group).and_then(status) else { return false };
        let is_in_step = |&id: &NodeId| match status(id) {
            Some(it) => leader.healthy.contains(&id) && it.committed == leader.last.index,
            None => !leader.members.contains(id),
        };
        let mut passed_over =
            leader.members.wanted.iter().take_while(|id| Some(**id) != leader.leader);
        leader.members.is_as_wanted()
            && passed_over.all(|id| excused(*id))
            && leader.last.index == self.committed(group)
            && self.nodes.keys().all(is_in_step)
    }
}

fn read_checkpoint(disk: &SimDisk, group: GroupId) -> Checkpoint {
    let bytes = disk.read(&format!("state/{group}")).unwrap();
    bytes.map(|bytes| codec::decode(&bytes).unwrap()).unwrap_or_default()
}

fn write_checkpoint(disk: &SimDisk, group: GroupId, checkpoint: &Checkpoint) -> io::Result<()> {
    disk.replace(&format!("state/{group}"), &codec::encode(checkpoint))
}

fn remove_checkpoint(disk: &SimDisk, group: GroupId) -> io::Result<()> {
    disk.remove(&format!("state/{group}"))?;
    disk.sync_folder("state")
}
