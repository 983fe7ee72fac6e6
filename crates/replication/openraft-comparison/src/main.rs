//! The loads of `examples/cost.rs`, on openraft. `cargo run --release` in this folder.
//!
//! It is given the easier job: a message is a direct call with no encoding, and the log is a map in
//! memory with no encoding or checksum.

use bytes::Bytes;
use futures::future::join_all;
use futures::{Stream, TryStreamExt};
use openraft::alias::*;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, RaftNetworkFactory, v2::RaftNetworkV2};
use openraft::raft::*;
use openraft::storage::*;
use openraft::{BasicNode, Config, EntryPayload, OptionalSend, ReadPolicy, SnapshotPolicy};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::{fmt, io, ops::RangeBounds, time::Duration};

#[derive(Clone, Debug)]
pub struct Data(#[allow(dead_code)] Bytes);

impl fmt::Display for Data {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("data")
    }
}

openraft::declare_raft_types!(pub C: D = Data, R = ());
type Node = openraft::Raft<C, Machine>;

static MESSAGES: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Default)]
struct Log(Arc<Mutex<(Option<VoteOf<C>>, BTreeMap<u64, EntryOf<C>>)>>);

impl RaftLogReader<C> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64>>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<EntryOf<C>>> {
        Ok(self.0.lock().unwrap().1.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<C>>> {
        Ok(self.0.lock().unwrap().0)
    }
}

impl RaftLogStorage<C> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<C>> {
        Ok(LogState::default())
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<C>) -> io::Result<()> {
        self.0.lock().unwrap().0 = Some(*vote);
        Ok(())
    }

    async fn append<I: IntoIterator<Item = EntryOf<C>>>(
        &mut self,
        entries: I,
        flushed: IOFlushed<C>,
    ) -> io::Result<()> {
        self.0.lock().unwrap().1.extend(entries.into_iter().map(|it| (it.log_id.index, it)));
        flushed.io_completed(Ok(()));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogIdOf<C>>) -> io::Result<()> {
        self.0.lock().unwrap().1.split_off(&last.map_or(0, |id| id.index + 1));
        Ok(())
    }

    async fn purge(&mut self, _: LogIdOf<C>) -> io::Result<()> {
        unreachable!("there are no snapshots")
    }
}

#[derive(Default)]
pub struct Machine(Option<LogIdOf<C>>, StoredMembershipOf<C>);

impl RaftSnapshotBuilder<C> for Machine {
    type SnapshotData = ();

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<C, ()>> {
        unreachable!("there are no snapshots")
    }
}

impl RaftStateMachine<C> for Machine {
    type SnapshotData = ();
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogIdOf<C>>, StoredMembershipOf<C>)> {
        Ok((self.0, self.1.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<C>>> + Unpin + OptionalSend,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.0 = Some(entry.log_id);
            if let EntryPayload::Membership(members) = entry.payload {
                self.1 = StoredMembershipOf::<C>::new(self.0, members);
            }
            responder.into_iter().for_each(|responder| responder.send(()));
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        unreachable!("there are no snapshots")
    }

    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<C>, _: ()) -> io::Result<()> {
        unreachable!("there are no snapshots")
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<C, ()>>> {
        Ok(None)
    }
}

#[derive(Clone, Default)]
struct Network(Arc<OnceLock<Vec<Node>>>);
struct Link(Node);

impl RaftNetworkFactory<C> for Network {
    type Network = Link;

    async fn new_client(&mut self, target: u64, _: &BasicNode) -> Link {
        Link(self.0.get().unwrap()[target as usize].clone())
    }
}

impl RaftNetworkV2<C> for Link {
    type SnapshotData = ();

    async fn append_entries(
        &mut self,
        rpc: AppendEntriesRequest<C>,
        _: RPCOption,
    ) -> Result<AppendResult<C>, RPCError<C>> {
        MESSAGES.fetch_add(2, Relaxed);
        self.0.append_entries(rpc).await.map_err(|error| Unreachable::new(&error).into())
    }

    async fn vote(
        &mut self,
        rpc: VoteRequest<C>,
        _: RPCOption,
    ) -> Result<VoteResponse<C>, RPCError<C>> {
        self.0.vote(rpc).await.map_err(|error| Unreachable::new(&error).into())
    }

    async fn full_snapshot(
        &mut self,
        _: VoteOf<C>,
        _: SnapshotOf<C, ()>,
        _: impl Future<Output = ReplicationClosed> + OptionalSend + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<C>, StreamingError<C>> {
        unreachable!("there are no snapshots")
    }
}

/// Each group's nodes, with its leader first.
async fn start(groups: u64) -> Vec<Vec<Node>> {
    let config = Config {
        heartbeat_interval: 100,
        election_timeout_min: 5000,
        election_timeout_max: 6000,
        snapshot_policy: SnapshotPolicy::Never,
        ..Config::default()
    };
    let (config, mut all) = (Arc::new(config.validate().unwrap()), Vec::new());
    for _ in 0..groups {
        let (network, mut nodes) = (Network::default(), Vec::new());
        for id in 0..3 {
            let node =
                Node::new(id, config.clone(), network.clone(), Log::default(), Machine::default());
            nodes.push(node.await.unwrap());
        }
        network.0.get_or_init(|| nodes.clone());
        let members: BTreeMap<_, _> = (0..3).map(|id| (id, BasicNode::default())).collect();
        nodes[0].initialize(members).await.unwrap();
        all.push(nodes);
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    MESSAGES.store(0, Relaxed);
    all
}

async fn stop(groups: Vec<Vec<Node>>) {
    join_all(groups.iter().flatten().map(Node::shutdown)).await;
}

fn cpu_micros() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

async fn load(what: &str, groups: u64, each: u64, call: impl AsyncFn(&Node)) {
    let cluster = start(groups).await;
    let (turns, start) = (50_000 / (groups * each), cpu_micros());
    for _ in 0..turns {
        let leaders = cluster.iter().flat_map(|nodes| (0..each).map(|_| &nodes[0]));
        join_all(leaders.map(|leader| call(leader))).await;
    }
    let calls = (turns * groups * each) as f64;
    let (cpu, messages) = ((cpu_micros() - start) / calls, MESSAGES.load(Relaxed) as f64 / calls);
    println!(
        "{what}, {groups} groups x {each} at once: {cpu:.2} µs and {messages:.2} messages each"
    );
    stop(cluster).await;
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let data = Data(vec![1; 1000].into());
    for (groups, each) in [(1, 1), (16, 1), (1, 64)] {
        load("entry", groups, each, async |node| {
            drop(node.client_write(data.clone()).await.unwrap())
        })
        .await;
        load("read", groups, each, async |node| {
            node.ensure_linearizable(ReadPolicy::ReadIndex).await.unwrap();
        })
        .await;
    }
    let (cluster, start) = (start(1000).await, cpu_micros());
    tokio::time::sleep(Duration::from_secs(5)).await;
    let (cpu, messages) = ((cpu_micros() - start) / 5000.0, MESSAGES.load(Relaxed) / 5);
    println!(
        "idle, 1000 groups: {cpu:.1} µs a second for each, {messages} messages a second in all"
    );
    stop(cluster).await;
}
