//! Edges on simulated disks and a pretend lake, stepped by hand.

use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::{sync::Arc, time::Duration};
use tidewater_edge::{CallId, Config, Core, JobKind, Output, PeerMessage, Read, Reply, ShipmentId};
use tidewater_model::home::*;
use tidewater_model::record::{PartKey, Record};
use tidewater_model::shipping::{GroupNews, Part, Receipt, Shipment};
use tidewater_model::sql::{self, SqlError, SqlReply, SqlRequest, Statement};
use tidewater_model::*;
use tidewater_replication::{Disk, Now, SimDisk};

pub const A: GroupId = GroupId(2);
pub const B: GroupId = GroupId(3);
pub const DB: DbId = DbId(10);
const LAKE: NodeId = NodeId(100);
const LAKE_PATIENCE: Duration = Duration::from_secs(14);
const STEP: Duration = Duration::from_millis(5);

pub fn route(group: GroupId) -> GroupRoute {
    let first = (group.0 - A.0) * 3 + 1;
    GroupRoute {
        group,
        region: format!("r{group}"),
        members: (first..first + 3).map(NodeId).collect(),
    }
}

pub fn request(sql: &str) -> SqlRequest {
    SqlRequest::single(Statement::new(sql, Vec::new()))
}

/// The rows of a reply's last statement.
pub fn rows(reply: &SqlReply) -> Result<Vec<Vec<Value>>, SqlError> {
    match reply.results.last().unwrap() {
        Ok(sql::Output::Execute(rows)) => Ok(rows.to_vecs()),
        Ok(other) => panic!("no rows in {other:?}"),
        Err(error) => Err(error.clone()),
    }
}

pub fn sql_reply(reply: Reply) -> SqlReply {
    match reply {
        Ok(GroupReply::Sql(reply)) => reply,
        other => panic!("the request failed: {other:?}"),
    }
}

pub fn code(reply: &Reply) -> Option<Code> {
    match reply {
        Err(Refusal::Failed(error)) => Some(error.code),
        _ => None,
    }
}

#[derive(Default)]
pub struct Lake {
    pub down: bool,
    /// It doesn't even vouch, which a running node does without the store.
    pub is_out_of_reach: bool,
    pub cannot_vouch: bool,
    /// If set, the latest mark of each group. One that has lost its own is turned away.
    pub marks: Option<BTreeMap<GroupId, Timestamp>>,
    pub incarnations: BTreeMap<GroupId, Vec<lineage::IncarnationId>>,
    pub takes_no_records: bool,
    /// How often its two shards have been doubled.
    pub splits: u32,
    /// How many records it has been sent, whether or not it took them.
    pub offered: usize,
    /// The most that one shipment has carried, and the numbers of all that it has taken.
    pub most_versions: usize,
    pub versions: BTreeSet<Version>,
    /// The versions that other groups brought it long ago.
    pub settled_versions: Vec<(AppId, Version)>,
    pub records: BTreeMap<DbId, Vec<Record>>,
    pub complete: BTreeMap<GroupId, Timestamp>,
    /// Each is known by its place here.
    pub parts: Vec<Part>,
    pub buffered_parts: BTreeMap<PartKey, bytes::Bytes>,
    /// What it tells each group that it may have waiting.
    pub share_bytes: Option<u64>,
    /// If set, it works in rounds, as a real one does.
    pub speed: Option<Speed>,
    waiting: VecDeque<Sent>,
    round: Vec<Sent>,
    pub round_ends: Duration,
}

/// How long a round takes.
#[derive(Clone, Copy)]
pub struct Speed {
    pub least: Duration,
    pub bytes_a_second: f64,
    pub rows_a_second: f64,
}

struct Sent {
    /// Who waits for it, until the lake has said that it is busy.
    caller: Option<(NodeId, ShipmentId)>,
    at: Duration,
    shipment: Shipment,
}

impl Speed {
    /// Records that the lake has already take no time.
    fn time_for(self, lake: &Lake) -> Duration {
        let is_new =
            |it: &&Record| lake.records.get(&it.db).map_or(0, Vec::len) < it.lsn.0 as usize;
        let records = lake.round.iter().flat_map(|it| &it.shipment.records).filter(is_new);
        let seconds = records.map(|Record { changes: it, .. }| {
            it.0.len() as f64 / self.bytes_a_second + it.iter().count() as f64 / self.rows_a_second
        });
        self.least + Duration::from_secs_f64(seconds.sum())
    }
}

impl Lake {
    fn take(&mut self, shipment: Shipment) -> Option<Receipt> {
        self.offered += shipment.records.len();
        self.most_versions = self.most_versions.max(shipment.versions.len());
        if self.is_out_of_reach || self.down && !shipment.is_question {
            return None;
        }
        let mut receipt = Receipt { ingesters: vec![LAKE; 2 << self.splits], ..Receipt::default() };
        if let (Some(marks), Some(sender)) = (&mut self.marks, &shipment.sender) {
            let mark = marks.entry(sender.group).or_insert(sender.mark);
            if sender.has_lost(*mark) {
                return Some(Receipt { rift: Some(lineage::Rift::LakeAhead(*mark)), ..receipt });
            }
            *mark = sender.mark.max(*mark);
        }
        if let Some(sender) = &shipment.sender {
            let known = self.incarnations.entry(sender.group).or_default();
            known.extend(sender.incarnation.filter(|id| !known.contains(id)));
            receipt.incarnations.clone_from(known);
        }
        self.versions.extend(shipment.versions.iter().map(|(it, _)| it.version));
        receipt.settled_versions.clone_from(&self.settled_versions);
        receipt.judged_by = (shipment.is_question && !self.cannot_vouch).then(SnapshotId::default);
        let share = |bytes| updates::Since::new(updates::Spoken::BUILT.newest, bytes);
        receipt.share_bytes = self.share_bytes.and_then(share);
        receipt.has_read_head = !self.down;
        if let Some(mut part) = shipment.part {
            let stored = bytes::Bytes::from(self.parts.len().to_le_bytes().to_vec());
            if let Some(key) = part.take_key() {
                self.buffered_parts.entry(key).or_insert(stored.clone());
            }
            receipt.part = Some(stored);
            self.parts.push(*part);
        }
        for mut record in shipment.records.into_iter().filter(|_| !self.takes_no_records) {
            for (key, place) in record.event.stand_ins() {
                self.buffered_parts.get(&key).inspect(|stored| place.clone_from(stored));
            }
            assert!(!record.event.is_part(), "a part came among records");
            if record.event.has_stand_ins() {
                continue;
            }
            let (db, log) = (record.db, self.records.entry(record.db).or_default());
            match log.get(record.lsn.0 as usize - 1) {
                Some(taken) => assert_eq!(*taken, record, "a record came twice, and differed"),
                None if record.lsn.0 == log.len() as u64 + 1 => log.push(record),
                None => {}
            }
            receipt.watermarks.push((db, Lsn(log.len() as u64)));
        }
        for (group, news) in shipment.groups {
            if let GroupNews::CompleteTo(time) = news {
                self.complete.insert(group, time);
            }
        }
        Some(receipt)
    }
}

pub struct Fleet {
    pub disks: BTreeMap<NodeId, SimDisk>,
    pub lake: Lake,
    pub random: StdRng,
    /// Nodes that can't reach any other edge.
    pub cut: BTreeSet<NodeId>,
    /// Groups whose messages about moves are lost.
    pub deaf: BTreeSet<GroupId>,
    /// Nodes whose clocks are this far ahead.
    pub ahead: BTreeMap<NodeId, Duration>,
    /// Every message about a move so far, to be delivered again late.
    pub overheard: Vec<(NodeId, NodeId, PeerMessage)>,
    /// How many messages of copies have been delivered.
    pub copy_messages: usize,
    pub copy_bytes: usize,
    /// While set, the next slow statement doesn't run.
    pub stall_jobs: bool,
    /// While set too, nor does the work of an open transaction.
    pub stall_transactions: bool,
    /// Nodes whose checkpoints write nothing, until `stall_jobs` is cleared.
    pub stall_files: BTreeSet<NodeId>,
    /// If set, chunks and offers share one link, which takes this long for each.
    pub narrow_link: Option<Duration>,
    /// Each with the time at which it arrives.
    pub on_narrow_link: VecDeque<(Duration, NodeId, NodeId, PeerMessage)>,
    /// While set, reads of the device go to `held_reads`, for the test to end.
    pub holds_reads: bool,
    pub held_reads: Vec<(NodeId, Read)>,
    cores: BTreeMap<NodeId, Core>,
    stalled: Vec<(NodeId, Output)>,
    tweak: fn(&mut Config),
    steady: Duration,
    calls: u64,
    replies: BTreeMap<CallId, Reply>,
}

impl Fleet {
    /// Groups `A` and `B`, with an empty table `t` in `DB` at `A`.
    pub fn new() -> Self {
        Self::with(|_| {})
    }

    pub fn with(tweak: fn(&mut Config)) -> Self {
        let mut fleet = Self {
            disks: (1..=6).map(|node| (NodeId(node), SimDisk::default())).collect(),
            lake: Lake::default(),
            random: StdRng::seed_from_u64(1),
            cut: BTreeSet::new(),
            deaf: BTreeSet::new(),
            ahead: BTreeMap::new(),
            overheard: Vec::new(),
            copy_messages: 0,
            copy_bytes: 0,
            stall_jobs: false,
            stall_transactions: false,
            stall_files: BTreeSet::new(),
            narrow_link: None,
            on_narrow_link: VecDeque::new(),
            holds_reads: false,
            held_reads: Vec::new(),
            cores: BTreeMap::new(),
            stalled: Vec::new(),
            steady: Duration::ZERO,
            calls: 0,
            replies: BTreeMap::new(),
            tweak,
        };
        for group in [A, B] {
            for node in route(group).members {
                fleet.start(node);
                fleet.core(node).node_call(NodeCall::FoundGroup(route(group)));
            }
        }
        fleet.until("both groups register", |fleet| fleet.lake.complete.len() == 2);
        fleet.create(A, DB);
        fleet
    }

    pub fn now(&self) -> Now {
        Now { steady: self.steady, wall: Timestamp(1_800_000_000_000_000).plus(self.steady) }
    }

    pub fn core(&mut self, node: NodeId) -> &mut Core {
        self.cores.get_mut(&node).unwrap()
    }

    pub fn start(&mut self, node: NodeId) {
        self.try_to_start(node).unwrap();
    }

    pub fn try_to_start(&mut self, node: NodeId) -> std::io::Result<()> {
        let mut config = Config::new(node, "here", self.random.random());
        (config.lakes, config.disk_reserve_bytes) = (vec![LAKE], 1 << 20);
        (config.chunk_bytes, config.parcel_bytes) = (8 << 10, 16 << 10);
        (config.checkpoint_bytes, config.checkpoint_every) = (256 << 10, Duration::from_secs(3));
        (config.raft.segment_bytes, config.raft.retain_bytes) = (32 << 10, 32 << 10);
        (self.tweak)(&mut config);
        let lease = config.lease.map(|length| lease::Renewal::whole(node, length, BTreeSet::new()));
        let mut core =
            Core::open(config, Arc::new(self.disks[&node].clone()), self.now())?.remove(0);
        core.take_renewal(self.steady, lease.unwrap_or_default());
        self.cores.insert(node, core);
        Ok(())
    }

    /// Cuts a node's power.
    pub fn crash(&mut self, node: NodeId) {
        self.cores.remove(&node);
        self.stalled.retain(|(of, _)| *of != node);
        self.disks[&node].crash(&mut self.random);
    }

    /// The node stands still meanwhile, and what is sent to it is lost.
    pub fn while_paused(&mut self, node: NodeId, meanwhile: impl FnOnce(&mut Self)) {
        let core = self.cores.remove(&node).unwrap();
        meanwhile(self);
        self.cores.insert(node, core);
        self.step();
    }

    pub fn restart_group(&mut self, group: GroupId) {
        route(group).members.iter().for_each(|node| self.crash(*node));
        route(group).members.iter().for_each(|node| self.start(*node));
    }

    pub fn leave_free(&self, node: NodeId, bytes: u64) {
        let disk = &self.disks[&node];
        disk.set_capacity(Some(disk.used_bytes() + bytes));
    }

    pub fn buffered(&mut self, node: NodeId) -> u64 {
        self.core(node).node_call(NodeCall::Status).buffer_bytes
    }

    pub fn stalled_jobs(&self) -> usize {
        self.stalled.len()
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.cores.contains_key(&node)
    }

    /// Moves time on a little, and everything else by one hop.
    pub fn step(&mut self) {
        self.steady += STEP;
        let (now, mut outputs) = (self.now(), VecDeque::new());
        for (node, core) in &mut self.cores {
            let ahead = self.ahead.get(node).copied().unwrap_or_default();
            core.tick(Now { wall: now.wall.plus(ahead), ..now });
            outputs.extend(core.take_outputs().into_iter().map(|output| (*node, output)));
        }
        if !self.stall_jobs {
            outputs.extend(self.stalled.drain(..));
        }
        while let Some((from, output)) = outputs.pop_front() {
            // A read takes far less than a step, so a request may make many in one.
            let goes_on = matches!(output, Output::Read(_)) && !self.holds_reads;
            self.perform(from, output);
            if let Some(core) = self.cores.get_mut(&from).filter(|_| goes_on) {
                outputs.extend(core.take_outputs().into_iter().map(|output| (from, output)));
            }
        }
        while let Some((_, from, to, message)) =
            self.on_narrow_link.pop_front_if(|it| it.0 <= now.steady)
        {
            self.core(from).note_carried(message.load().unwrap());
            self.core(to).peer_message(from, message);
        }
        self.step_lake();
    }

    fn step_lake(&mut self) {
        let (lake, now) = (&mut self.lake, self.steady);
        let Some(speed) = lake.speed else { return };
        let is_late = |sent: &&mut Sent| now > sent.at + LAKE_PATIENCE;
        let late = lake.round.iter_mut().chain(&mut lake.waiting).filter(is_late);
        for (node, id) in late.filter_map(|sent| sent.caller.take()) {
            self.cores.get_mut(&node).into_iter().for_each(|core| core.lake_is_busy(id));
        }
        lake.waiting.retain(|sent| sent.caller.is_some());
        if now < lake.round_ends {
            return;
        }
        for Sent { caller, shipment, .. } in std::mem::take(&mut lake.round) {
            let receipt = lake.take(shipment);
            if let Some((node, id)) = caller.filter(|(node, _)| self.cores.contains_key(node)) {
                self.cores.get_mut(&node).unwrap().receipt(id, receipt);
            }
        }
        lake.round = std::mem::take(&mut lake.waiting).into();
        lake.round_ends = now + speed.time_for(lake);
    }

    fn perform(&mut self, from: NodeId, output: Output) {
        let reaches = |fleet: &Self, to| {
            fleet.is_up(to) && !fleet.cut.contains(&to) && !fleet.cut.contains(&from)
        };
        match output {
            _ if !self.is_up(from) => {}
            Output::Reply(id, reply) => assert!(self.replies.insert(id, reply).is_none()),
            Output::Raft(to, message) if reaches(self, to) => {
                self.core(to).deal().sort(from, &message, |post| self.core(to).raft_post(post))
            }
            Output::Peer(to, message) if reaches(self, to) => {
                if message.kind() == "copy" {
                    self.copy_messages += 1;
                    self.copy_bytes += tidewater_formats::codec::encode(&message).len();
                }
                if message.kind().starts_with("move") {
                    self.overheard.push((from, to, message.clone()));
                    if self.deaf.iter().any(|group| route(*group).members.contains(&to)) {
                        return;
                    }
                }
                let Some((time, load)) = self.narrow_link.zip(message.load()) else {
                    return self.core(to).peer_message(from, message);
                };
                let free_at = self.on_narrow_link.back().map_or(self.steady, |it| it.0);
                self.core(from).note_on_its_way(load);
                self.on_narrow_link.push_back((free_at + time, from, to, message));
            }
            Output::Raft(..) | Output::Peer(..) => {}
            Output::Ship(id, to, _) if to != LAKE => self.core(from).receipt(id, None),
            Output::Ship(id, _, shipment) if self.lake.speed.is_some() && !self.lake.down => {
                let sent = Sent { caller: Some((from, id)), at: self.steady, shipment };
                self.lake.waiting.push_back(sent);
            }
            Output::Ship(id, _, shipment) => {
                let receipt = self.lake.take(shipment);
                self.core(from).receipt(id, receipt);
            }
            Output::Job(job)
                if self.stall_jobs
                    && (self.stalled.is_empty()
                        && self.stall_files.is_empty()
                        && job.kind() == JobKind::Slow
                        || self.stall_transactions && job.kind() == JobKind::Any
                        || self.stall_files.contains(&from) && job.kind() == JobKind::Files) =>
            {
                self.stalled.push((from, Output::Job(job)))
            }
            Output::Log(_) | Output::Job(_) | Output::Read(_)
                if self.disks[&from].oldest_call().is_some() =>
            {
                self.stalled.push((from, output))
            }
            Output::Read(read) if self.holds_reads => self.held_reads.push((from, read)),
            Output::Read(read) => self.core(from).finish_read(read.run()),
            Output::Job(job) => self.core(from).finish(job.run()),
            Output::Log(writing) => match writing.run() {
                Ok(written) => {
                    written.next.into_iter().for_each(|it| self.perform(from, Output::Log(it)))
                }
                Err(error) => self.perform(from, Output::Stop(error)),
            },
            // The process ends, and the kernel keeps what it has in memory.
            Output::Stop(_) => _ = self.cores.remove(&from),
        }
    }

    pub fn wait(&mut self, seconds: f64) {
        (0..(seconds / STEP.as_secs_f64()) as u32).for_each(|_| self.step());
    }

    pub fn until(&mut self, what: &str, mut done: impl FnMut(&mut Self) -> bool) {
        let deadline = self.steady + Duration::from_secs(60);
        while !done(self) {
            assert!(self.steady < deadline, "timed out waiting until {what}");
            self.step();
        }
    }

    pub fn leader(&mut self, group: GroupId) -> NodeId {
        let mut leader = None;
        self.until("a leader is elected", |fleet| {
            let reachable = fleet.cores.iter_mut().filter(|(node, _)| !fleet.cut.contains(node));
            let mut statuses =
                reachable.map(|(node, core)| (*node, core.node_call(NodeCall::Status)));
            leader =
                statuses.find(|(_, status)| status.leading.contains(&group)).map(|(node, _)| node);
            leader.is_some()
        });
        leader.unwrap()
    }

    pub fn send_to(&mut self, node: NodeId, group: GroupId, call: GroupCall) -> CallId {
        self.calls += 1;
        let id = CallId(self.calls);
        self.core(node).group_call(id, node, group, call);
        id
    }

    pub fn send(&mut self, group: GroupId, call: GroupCall) -> CallId {
        let leader = self.leader(group);
        self.send_to(leader, group, call)
    }

    /// As [`Fleet::send`], but through the leader's queue.
    pub fn queue(&mut self, group: GroupId, call: GroupCall) -> CallId {
        self.calls += 1;
        let (id, leader) = (CallId(self.calls), self.leader(group));
        self.core(leader).queue_call(id, leader, group, call);
        id
    }

    pub fn send_sql(&mut self, group: GroupId, db: DbId, request: SqlRequest) -> CallId {
        self.send(group, GroupCall::Sql { db, request, witness: None })
    }

    pub fn is_answered(&self, id: CallId) -> bool {
        self.replies.contains_key(&id)
    }

    pub fn reply(&mut self, id: CallId) -> Reply {
        self.until("a call is answered", |fleet| fleet.is_answered(id));
        self.replies.remove(&id).unwrap()
    }

    /// Calls whoever leads, following changes of leader.
    pub fn call(&mut self, group: GroupId, call: GroupCall) -> Reply {
        loop {
            let id = self.send(group, call.clone());
            match self.reply(id) {
                Err(Refusal::NotLeader { .. }) => self.step(),
                reply => return reply,
            }
        }
    }

    pub fn run(&mut self, group: GroupId, db: DbId, request: SqlRequest) -> Reply {
        self.call(group, GroupCall::Sql { db, request, witness: None })
    }

    pub fn sql(&mut self, group: GroupId, db: DbId, sql: &str) -> Vec<Vec<Value>> {
        rows(&sql_reply(self.run(group, db, request(sql)))).unwrap()
    }

    pub fn create(&mut self, group: GroupId, db: DbId) {
        let new =
            NewDatabase { db, name: format!("db{db}"), app: None, hidden: false, floor: None };
        self.call(group, GroupCall::Create(vec![new])).unwrap();
        self.sql(group, db, "CREATE TABLE t (id INTEGER PRIMARY KEY, body BLOB)");
    }

    /// Adds rows of 500 random bytes, in one transaction.
    pub fn fill(&mut self, group: GroupId, db: DbId, rows: u32) {
        self.sql(group, db, &insert(rows));
    }

    pub fn contents(&mut self, group: GroupId, db: DbId) -> Vec<Vec<Value>> {
        self.sql(group, db, "SELECT * FROM t")
    }

    pub fn position(&mut self, group: GroupId, db: DbId) -> Position {
        sql_reply(self.run(group, db, request("SELECT 1"))).position
    }

    /// Checks that the lake gets the database's whole log, with times that never fall.
    pub fn check_lake(&mut self, group: GroupId, db: DbId) {
        let lsn = self.position(group, db).lsn.0 as usize;
        self.until("the lake has every record", |fleet| {
            fleet.lake.records.get(&db).map(Vec::len) == Some(lsn)
        });
        assert!(self.lake.records[&db].is_sorted_by_key(|record| (record.epoch, record.time)));
        assert!(self.lake.records[&db].is_sorted_by_key(|record| record.time));
    }

    pub fn lead_from(&mut self, group: GroupId, node: NodeId) {
        let mut members = route(group).members;
        members.sort_by_key(|member| *member != node);
        self.call(group, GroupCall::SetMembers(members, None)).unwrap();
        self.until("the leader changes", |fleet| fleet.leader(group) == node);
    }

    /// Checks that each member in turn serves the same rows.
    pub fn check_members(&mut self, group: GroupId, db: DbId) {
        let expected = self.contents(group, db);
        for node in route(group).members {
            self.lead_from(group, node);
            assert!(self.contents(group, db) == expected, "node {node} has other rows");
        }
    }
}

pub fn insert(rows: u32) -> String {
    format!(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {rows}) \
         INSERT INTO t (body) SELECT randomblob(500) FROM n"
    )
}
