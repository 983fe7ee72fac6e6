//! What all of a loop's groups share, and the only way from them to the outside world.

use crate::buffer::Room;
use crate::cache_share::CacheShare;
use crate::callers::Callers;
use crate::clock::Clock;
use crate::core::Core;
use crate::group::Group;
use crate::home::SlowTurns;
use crate::log_memory::LogMemory;
use crate::replica::GroupKey;
use crate::tally::Tally;
use crate::upgrade_memory::UpgradeMemory;
use crate::{Config, PeerMessage, Read};
use bytes::Bytes;
use rand::rngs::StdRng;
use std::{collections::BTreeMap, io, sync::Arc, time::Duration};
use tidewater_engine::Engine;
use tidewater_model::home::{GroupReply, Refusal};
use tidewater_model::lease::Leases;
use tidewater_model::shipping::Shipment;
use tidewater_model::{GroupId, NodeId, SnapshotId, Timestamp};
use tidewater_replication::{Disk, LogId, Now, Raft, Writing};

/// How often throttled work goes on.
pub(crate) const PACE: Duration = Duration::from_millis(3);

/// Names one call to a group. The caller picks it, and gets exactly one reply for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct CallId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShipmentId {
    pub(crate) group: GroupId,
    pub(crate) number: u64,
}

pub type Reply = Result<GroupReply, Refusal>;

pub enum Output {
    Reply(CallId, Reply),
    /// For the peer to [sort](tidewater_replication::Deal::sort) among its loops' [`Core::raft_post`].
    Raft(NodeId, Bytes),
    /// For the peer's [`Core::peer_message`].
    Peer(NodeId, PeerMessage),
    /// For a lake node. Its outcome goes to [`Core::receipt`].
    Ship(ShipmentId, NodeId, Shipment),
    /// The node's log has work, and nobody is writing it. Each loop that this wakes needs a burst.
    Log(Writing),
    Job(Job),
    /// Its end goes to [`Core::finish_read`].
    Read(Read),
    /// The disk failed in a way that can't be trusted again. The node must stop at once.
    Stop(io::Error),
}

/// Says where a job runs. A node runs those of the first kind one at a time, and each loop's in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobKind {
    Files,
    Any,
    /// SQL that has already run for longer than its share, and should yield to everything else.
    Slow,
}

/// Work that may block.
pub struct Job {
    kind: JobKind,
    work: Box<dyn FnOnce() -> Finished + Send>,
}

/// What a [`Job`] hands back to [`Core::finish`].
pub struct Finished(pub(crate) Box<dyn FnOnce(&mut Core) + Send>);

impl Job {
    pub fn kind(&self) -> JobKind {
        self.kind
    }

    pub fn run(self) -> Finished {
        (self.work)()
    }
}

pub(crate) struct Env {
    pub config: Config,
    pub now: Now,
    pub clock: Clock,
    /// When this run of the node began.
    pub started_at: Timestamp,
    pub random: StdRng,
    pub raft: Raft,
    pub engine: Engine,
    pub disk: Arc<dyn Disk>,
    pub room: Room,
    pub cache_share: CacheShare,
    /// Each shard's ingester, as the lake last told it.
    pub ingesters: Vec<NodeId>,
    /// The snapshot that those are from, and when a receipt last named it.
    pub ingesters_as_of: (SnapshotId, Duration),
    /// The marks that groups had left with others, each with the time at which it arrived here.
    pub marks: BTreeMap<GroupId, (Duration, Timestamp)>,
    /// Those that they left in others' memory, whether or not the lake was late.
    pub recent_marks: BTreeMap<GroupId, Timestamp>,
    /// The [`PeerMessage::load`] of each message that the network is still carrying.
    pub on_their_way: Vec<u64>,
    /// Until a copy has replaced it: a replica's folder, and its last entry that may hold a client's write.
    pub last_set_aside: BTreeMap<GroupId, (String, LogId)>,
    pub leases: Leases,
    /// How far the clock of `leases` is ahead of the steady one, which stands still during a suspension.
    pub boot_clock_ahead_by: Duration,
    /// The loops in which some group of homes is an old copy, or may turn out to be one.
    pub doubting_folder: Tally,
    /// Requests that are running on other threads, or hold something while they wait to.
    pub slow_requests: Tally,
    pub slow_turns: SlowTurns,
    /// How many of the node's groups had databases leaving at the last upkeep.
    pub sending_groups: Tally,
    pub callers: Callers,
    /// Bytes of log that are applied, and stay in memory until a checkpoint has written them. What
    /// is held twice counts twice, unless it is in `large_bytes`.
    pub applied_bytes: Tally,
    /// What the large writes among that hold of the node's budget of memory.
    pub large_bytes: Tally,
    pub log_memory: LogMemory,
    pub upgrade_memory: UpgradeMemory,
    /// Whether something is waiting for a checkpoint.
    pub wants_checkpoint: bool,
    /// Whether calls may go on, for a reason that came after the last burst had ended.
    pub wants_burst: bool,
    /// This loop tells the shared log nothing meanwhile, so that it keeps their last entries.
    pub replicas_going_aside: usize,
    pub outputs: Vec<Output>,
    pub serial: u64,
}

impl Env {
    pub fn me(&self) -> NodeId {
        self.config.raft.me
    }

    pub fn since(&self, earlier: Duration) -> Duration {
        self.now.steady.saturating_sub(earlier)
    }

    /// On a full disk, it is no use to wait for them.
    pub fn are_checkpoints_behind(&self) -> bool {
        self.applied_bytes.total() > self.config.most_unwritten_bytes
            && self.room.left_on_disk() > 0
    }

    /// A number that this run of the loop has not used before.
    pub fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub fn reply(&mut self, call: CallId, reply: Reply) {
        if let Some(until) = self.clock.holds_until {
            return self.clock.hold(until, call, reply);
        }
        self.callers.forget(call);
        self.outputs.push(Output::Reply(call, reply));
    }

    pub fn send(&mut self, to: NodeId, message: PeerMessage) {
        self.outputs.push(Output::Peer(to, message));
    }

    pub fn stop(&mut self, error: io::Error) {
        self.outputs.push(Output::Stop(error));
    }

    /// Runs `work` off the core, and later `then` on it.
    pub fn spawn<T: Send + 'static>(
        &mut self,
        kind: JobKind,
        work: impl FnOnce(&dyn Disk) -> T + Send + 'static,
        then: impl FnOnce(&mut Core, T) + Send + 'static,
    ) {
        let disk = self.disk.clone();
        let work = Box::new(move || {
            let result = work(&*disk);
            Finished(Box::new(move |core| then(core, result)))
        });
        self.outputs.push(Output::Job(Job { kind, work }));
    }

    /// Frees something large off the core.
    pub fn discard(&mut self, garbage: impl Send + 'static) {
        self.spawn(JobKind::Any, move |_| drop(garbage), |_, ()| {});
    }

    /// As [`Env::spawn`], but `then` is skipped if the group's replica has been replaced.
    pub fn spawn_for<T: Send + 'static>(
        &mut self,
        key: GroupKey,
        kind: JobKind,
        work: impl FnOnce(&dyn Disk) -> T + Send + 'static,
        then: impl FnOnce(&mut Group, &mut Env, T) + Send + 'static,
    ) {
        self.spawn(kind, work, move |core, result| {
            if let Some((group, env)) = core.group_by_key(key) {
                then(group, env, result);
            }
        });
    }

    /// Says who to ask instead of this node.
    pub fn not_leader(&self, group: GroupId) -> Refusal {
        Refusal::NotLeader {
            leader: self.raft.leader(group).filter(|leader| *leader != self.me()),
            members: self.raft.known_voters(group),
        }
    }

    /// The group's voters other than this node.
    pub fn peers(&self, group: GroupId) -> Vec<NodeId> {
        let voters = self.raft.status(group).map(|status| status.members.voters);
        voters.into_iter().flatten().filter(|node| *node != self.me()).collect()
    }
}
