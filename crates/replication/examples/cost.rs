//! What Raft costs: CPU for entries, reads and idle groups, and the time of the shared log's sync.
//!
//! `cargo run --release -p tidewater-replication --example cost -- FOLDER`
//!
//! Three nodes run in this one thread, and CPU is that of all three. It includes encoding messages
//! and checksumming the log, and leaves out sockets and the disk. The syncs are timed in `FOLDER`.

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use std::{io, sync::Arc};
use tidewater_model::updates::ClusterVersion;
use tidewater_model::{GroupId, NodeId};
use tidewater_replication::{Config, Disk, Event, File, Now, Raft, RealDisk};

const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
const ENTRY_BYTES: usize = 1000;

/// Takes every write, and keeps none.
struct Nowhere;

#[rustfmt::skip]
impl Disk for Nowhere {
    fn open(&self, _: &str) -> io::Result<Box<dyn File>> { Ok(Box::new(Self)) }
    fn create(&self, _: &str) -> io::Result<Box<dyn File>> { Ok(Box::new(Self)) }
    fn remove(&self, _: &str) -> io::Result<()> { Ok(()) }
    fn remove_folder(&self, _: &str) -> io::Result<()> { Ok(()) }
    fn rename(&self, _: &str, _: &str) -> io::Result<()> { Ok(()) }
    fn link(&self, _: &str, _: &str) -> io::Result<()> { Ok(()) }
    fn list(&self, _: &str) -> io::Result<Vec<String>> { Ok(Vec::new()) }
    fn sync_folder(&self, _: &str) -> io::Result<()> { Ok(()) }
    fn free_bytes(&self) -> io::Result<u64> { Ok(u64::MAX) }
    fn read_errors(&self) -> u64 { 0 }
    fn oldest_call(&self) -> Option<u64> { None }
    fn probe(&self) -> io::Result<Duration> { Ok(Duration::ZERO) }
}

#[rustfmt::skip]
impl File for Nowhere {
    fn read_at(&self, _: &mut [u8], _: u64) -> io::Result<usize> { Ok(0) }
    fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> { Ok(()) }
    fn size(&self) -> io::Result<u64> { Ok(u64::MAX) }
    fn set_size(&self, _: u64) -> io::Result<()> { Ok(()) }
    fn sync(&self) -> io::Result<()> { Ok(()) }
}

struct Cluster {
    nodes: Vec<Raft>,
    groups: Vec<GroupId>,
    now: Now,
    committed: u64,
    messages: u64,
}

impl Cluster {
    fn new(groups: u32, version: u32) -> io::Result<Self> {
        let open = |me| {
            Raft::open(
                (Config::new(me, me.0.into()), 1),
                Arc::new(Nowhere),
                BTreeMap::new(),
                Now::default(),
            )
            .map(|mut rafts| rafts.remove(0))
        };
        let nodes = NODES.into_iter().map(open).collect::<io::Result<_>>()?;
        let groups = (0..groups).map(GroupId).collect();
        let mut cluster = Self { nodes, groups, now: Now::default(), committed: 0, messages: 0 };
        for raft in &mut cluster.nodes {
            raft.learn_cluster_version(ClusterVersion(version));
            cluster.groups.iter().for_each(|&group| raft.found(group, &NODES));
        }
        for _ in 0..3000 {
            cluster.run(Duration::from_millis(1))?;
        }
        (cluster.committed, cluster.messages) = (0, 0);
        Ok(cluster)
    }

    /// Moves the clock, and runs until nothing is left to do.
    fn run(&mut self, step: Duration) -> io::Result<()> {
        self.now.steady += step;
        self.nodes.iter_mut().for_each(|raft| raft.tick(self.now));
        let mut is_busy = true;
        while std::mem::take(&mut is_busy) {
            for from in NODES {
                let raft = &mut self.nodes[from.0 as usize];
                let messages = raft.take_messages();
                if let Some(writing) = raft.take_writing() {
                    assert!(writing.run()?.next.is_none());
                    raft.tick(self.now);
                    is_busy = true;
                }
                while let Some(event) = raft.next_event() {
                    if let Event::Committed { group, id, .. } = event {
                        self.committed += u64::from(from == NODES[0]);
                        raft.checkpointed(group, id.index);
                    }
                }
                for (to, message) in messages {
                    (self.messages, is_busy) = (self.messages + 1, true);
                    let peer = &mut self.nodes[to.0 as usize];
                    peer.deal().sort(from, &message, |post| peer.receive(post));
                }
            }
        }
        Ok(())
    }
}

fn cpu_micros() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

/// Each turn makes `each` calls in every group, and waits for them all.
fn load(
    what: &str,
    (groups, each, version): (u32, u64, u32),
    call: impl Fn(&mut Raft, GroupId),
) -> io::Result<()> {
    let mut cluster = Cluster::new(groups, version)?;
    let (turns, start) = (200_000 / (u64::from(groups) * each), cpu_micros());
    for _ in 0..turns {
        for &group in &cluster.groups {
            (0..each).for_each(|_| call(&mut cluster.nodes[0], group));
        }
        cluster.run(Duration::from_micros(100))?;
    }
    let calls = (turns * u64::from(groups) * each) as f64;
    let (cpu, messages) = ((cpu_micros() - start) / calls, cluster.messages as f64 / calls);
    assert!(what != "entry" || cluster.committed as f64 == calls);
    println!(
        "{what}, {groups} groups x {each} at once, cluster version {version}: \
         {cpu:.2} µs and {messages:.2} messages each"
    );
    Ok(())
}

fn idle(groups: u32) -> io::Result<()> {
    let (mut cluster, seconds) = (Cluster::new(groups, 4)?, 100);
    let start = cpu_micros();
    for _ in 0..seconds * 10 {
        cluster.run(Duration::from_millis(100))?;
    }
    let cpu = (cpu_micros() - start) / f64::from(seconds * groups);
    let messages = cluster.messages / u64::from(seconds);
    println!(
        "idle, {groups} groups: {cpu:.1} µs a second for each, {messages} messages a second in all"
    );
    Ok(())
}

/// Syncs 4 KB at a time, in turn to a file that grows and to one that was written before.
fn syncs(disk: &dyn Disk) -> io::Result<()> {
    let files = [disk.create("cost/grows")?, disk.create("cost/reused")?];
    let (block, count) = ([7; 4000], 2000);
    files[1].write_at(&vec![0; block.len() * count], 0)?;
    files[1].sync()?;
    let mut times = [Vec::new(), Vec::new()];
    for number in 0..count {
        for (file, times) in files.iter().zip(&mut times) {
            let start = Instant::now();
            file.write_at(&block, (number * block.len()) as u64)?;
            file.sync()?;
            times.push(start.elapsed());
        }
    }
    for (name, mut times) in ["grows", "is reused"].into_iter().zip(times) {
        times.sort();
        let (median, p99) = (times[count / 2], times[count * 99 / 100]);
        println!("sync of a file that {name}: median {median:.0?}, p99 {p99:.0?}");
    }
    disk.remove_folder("cost")
}

fn main() -> io::Result<()> {
    let data = Bytes::from(vec![1; ENTRY_BYTES]);
    for shape in [(1, 1), (16, 1), (1, 64)]
        .into_iter()
        .flat_map(|it| [3, 4].map(|version| (it.0, it.1, version)))
    {
        load("entry", shape, |raft, group| {
            raft.propose(group, raft.term(group), data.clone()).expect("the first node leads");
        })?;
        load("read", shape, |raft, group| {
            raft.confirm(group).expect("the first node leads");
        })?;
    }
    idle(1000)?;
    std::env::args().nth(1).map_or(Ok(()), |folder| syncs(&RealDisk::new(folder)?))
}
