//! Breaks a cluster on this machine, within what it promises to survive.
//!
//! Any number of processes and links may fail at once. Only one edge at a time loses what was on its
//! disk, and only when the cluster says that every member has caught up. The store loses nothing.

mod copies;
pub mod disks;

use crate::minio::Minio;
use crate::record::{Answer, Call, Note};
use crate::workload::{RECOVERY_TIME, Workload};
use anyhow::{Context, Result};
use rand::prelude::*;
use rustix::process::Signal;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};
use tidewater_dev::{Cluster, Node, copy_folder};
use tidewater_model::config::Role;

/// Long enough to judge lag by.
const CALM: Duration = Duration::from_secs(35);
const LONGEST_OUTAGE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Fault {
    Kill,
    Terminate,
    KillRegion,
    KillAll,
    Pause,
    Isolate,
    /// An edge is paused and cut off, and wakes before it can hear of its successors.
    Depose,
    CutLink,
    CutRegion,
    CutRegionFromLake,
    KillLakeNode,
    PauseLakeNode,
    CutLakeNodeFromStore,
    KillStore,
    Empty,
    OldCopy,
    Damage,
    /// An edge's disk stops answering, for long enough that it may stand aside.
    HangDisk,
    /// An edge is emptied, and either side of the copy that refills it then fails.
    InterruptCopy,
    /// The store is cut off until the buffers fill.
    Outage,
    /// Nothing is wrong for 35 seconds.
    Calm,
}

impl Fault {
    fn loses_a_disk(self) -> bool {
        matches!(self, Self::Empty | Self::OldCopy | Self::Damage | Self::InterruptCopy)
    }

    fn comes_alone(self) -> bool {
        matches!(self, Self::Outage | Self::Calm)
    }

    fn weight(self) -> u32 {
        match self {
            Self::KillAll | Self::Outage | Self::Calm => 1,
            Self::Kill | Self::Pause | Self::Isolate => 6,
            _ => 3,
        }
    }
}

pub struct Nemesis<'a> {
    cluster: &'a Cluster,
    minio: Option<&'a mut Minio>,
    workload: &'a Workload,
    rng: StdRng,
    down: BTreeSet<String>,
    paused: BTreeSet<String>,
    hung: BTreeSet<String>,
}

impl<'a> Nemesis<'a> {
    pub fn new(cluster: &'a Cluster, minio: Option<&'a mut Minio>, workload: &'a Workload) -> Self {
        let (down, paused, hung) = Default::default();
        Self { cluster, minio, workload, rng: workload.rng(50), down, paused, hung }
    }

    /// Causes rounds of faults until the deadline, or until the cluster fails to recover.
    pub fn run(mut self, faults: &[Fault], deadline: Instant) {
        self.workload.recorder.note(Note::Healthy);
        let mut outcome = Ok(());
        while outcome.is_ok() && Instant::now() < deadline {
            outcome = self.round(faults);
        }
        if let Err(error) = self.mend().and(outcome).and_then(|()| self.await_health()) {
            self.workload.recorder.note(Note::Trouble(format!("{error:#}")));
        }
    }

    fn round(&mut self, faults: &[Fault]) -> Result<()> {
        let count = self.rng.random_range(1..=3);
        let mut draw = || faults.choose_weighted(&mut self.rng, |fault| fault.weight()).copied();
        let (first, others) = (draw()?, (1..count).map(|_| draw()).collect::<Result<Vec<_>, _>>()?);
        if first.loses_a_disk() || first.comes_alone() || self.rng.random_ratio(1, 3) {
            self.await_health()?;
        }
        self.cause(first)?;
        let may_join = |it: &Fault| !first.comes_alone() && !it.comes_alone() && !it.loses_a_disk();
        for fault in others.into_iter().filter(may_join) {
            self.rest(1_500);
            self.cause(fault)?;
        }
        self.rest(5_000);
        self.mend()?;
        self.rest(3_000);
        Ok(())
    }

    fn cause(&mut self, fault: Fault) -> Result<()> {
        self.notice_crashes();
        let nodes = self.cluster.nodes();
        let mut any = |role| {
            let nodes = nodes.iter().filter(|node| node.role == role);
            nodes.choose(&mut self.rng).context("the cluster has edges and lake nodes")
        };
        let (edge, other, lake) = (any(Role::Edge)?, any(Role::Edge)?, any(Role::Lake)?);
        let elsewhere = |of: fn(&Node, &Node) -> bool| nodes.iter().filter(move |it| !of(it, edge));
        let target = match fault {
            Fault::Calm => {
                std::thread::sleep(CALM);
                return Ok(());
            }
            Fault::KillRegion | Fault::CutRegion | Fault::CutRegionFromLake => &edge.region,
            Fault::KillLakeNode | Fault::PauseLakeNode | Fault::CutLakeNodeFromStore => &lake.name,
            Fault::KillStore | Fault::Outage => "store",
            Fault::KillAll => "",
            _ => &edge.name,
        };
        self.note(&format!("{fault:?}"), target);
        match fault {
            Fault::Kill | Fault::KillLakeNode | Fault::KillStore => self.kill(target),
            Fault::Terminate => self.terminate(target),
            Fault::KillRegion => elsewhere(|it, edge| it.region != edge.region)
                .try_for_each(|it| self.kill(&it.name)),
            Fault::KillAll => nodes.iter().try_for_each(|node| self.kill(&node.name)),
            Fault::Pause | Fault::PauseLakeNode => self.pause(target),
            Fault::Isolate => self.cut(target, elsewhere(|it, edge| it.name == edge.name)),
            Fault::Depose => {
                self.pause(target)?;
                self.cut(target, elsewhere(|it, edge| it.name == edge.name))?;
                std::thread::sleep(Duration::from_millis(2_500));
                if self.paused.remove(target) { self.cluster.resume(target) } else { Ok(()) }
            }
            Fault::CutRegion => self.cut(target, elsewhere(|it, edge| it.region == edge.region)),
            Fault::CutLink => {
                let peers = elsewhere(|it, edge| it.region != edge.region || it.name == edge.name);
                let peer = peers.choose(&mut self.rng);
                self.cut(target, peer.into_iter().chain([other]).filter(|it| it.name != edge.name))
            }
            Fault::CutRegionFromLake => self.cluster.cut(target, "lake"),
            Fault::CutLakeNodeFromStore => self.cluster.cut(target, "store"),
            Fault::Empty => self.kill(target).and_then(|()| disks::empty(&edge.dir)),
            Fault::OldCopy => self.put_back(edge),
            Fault::Damage => {
                self.kill(target)?;
                let damage = disks::damage(&edge.dir, &mut self.rng)?;
                self.note("DamagedFiles", &format!("{target}: {damage}"));
                Ok(())
            }
            Fault::HangDisk => {
                self.hung.insert(target.into());
                self.cluster.set_disk_hung(target, true)?;
                std::thread::sleep(Duration::from_secs(4));
                Ok(())
            }
            Fault::InterruptCopy => self.interrupt_copy(edge),
            Fault::Outage => self.fill_the_buffers(),
            Fault::Calm => unreachable!("a calm has no target"),
        }
    }

    fn kill(&mut self, node: &str) -> Result<()> {
        self.paused.remove(node);
        match &mut self.minio {
            _ if !self.down.insert(node.into()) => Ok(()),
            Some(minio) if node == "store" => {
                minio.kill();
                Ok(())
            }
            _ => self.cluster.kill(node),
        }
    }

    fn terminate(&mut self, node: &str) -> Result<()> {
        if self.paused.contains(node) || self.hung.contains(node) || !self.down.insert(node.into())
        {
            return Ok(());
        }
        self.cluster.signal(node, Signal::TERM)?;
        let is_gone = || self.cluster.manifest().node(node).is_ok_and(|node| node.pid.is_none());
        wait_for(RECOVERY_TIME, is_gone).with_context(|| format!("{node} ignores SIGTERM"))
    }

    fn pause(&mut self, node: &str) -> Result<()> {
        if !self.down.contains(node) && self.paused.insert(node.into()) {
            self.cluster.pause(node)?;
        }
        Ok(())
    }

    fn cut<'n>(&self, side: &str, others: impl Iterator<Item = &'n Node>) -> Result<()> {
        self.cluster.cut_from(side, &others.map(|node| node.name.as_str()).collect::<Vec<_>>())
    }

    /// The copy is a few seconds old, or as old as the last time that this node was picked.
    fn put_back(&mut self, edge: &Node) -> Result<()> {
        let copy = edge.dir.with_extension("copy");
        if !copy.exists() || self.rng.random() {
            self.cluster.pause(&edge.name)?;
            std::thread::sleep(Duration::from_millis(200));
            let copied = copy_folder(&edge.dir, &copy);
            self.cluster.resume(&edge.name).and(copied)?;
            self.rest(4_000);
        }
        self.kill(&edge.name)?;
        copy_folder(&copy, &edge.dir)
    }

    fn fill_the_buffers(&mut self) -> Result<()> {
        let Workload { recorder, flooding, buffer_refusals, .. } = self.workload;
        self.cluster.cut("lake", "store")?;
        let _ = recorder.record("", Call::Note(Note::Outage), || {
            let before = buffer_refusals.load(SeqCst);
            flooding.store(true, SeqCst);
            wait_for(LONGEST_OUTAGE, || buffer_refusals.load(SeqCst) > before);
            std::thread::sleep(Duration::from_secs(5));
            flooding.store(false, SeqCst);
            Ok(Answer::Done)
        });
        Ok(())
    }

    /// Undoes every fault, in a random order.
    fn mend(&mut self) -> Result<()> {
        self.notice_crashes();
        let nodes = self.down.union(&self.paused).cloned().map(Some);
        let mut steps: Vec<_> = nodes.chain([None]).collect();
        steps.shuffle(&mut self.rng);
        let mut hung = std::mem::take(&mut self.hung).into_iter();
        let mut outcome = hung.try_for_each(|node| self.cluster.set_disk_hung(&node, false));
        for step in steps {
            outcome = outcome.and(match (step, &mut self.minio) {
                (None, _) => self.cluster.heal(),
                (Some(node), _) if self.paused.remove(&node) => self.cluster.resume(&node),
                (Some(node), Some(minio)) if node == "store" => minio.start_again(),
                (Some(node), _) => self.cluster.start_node(&node),
            });
            self.rest(300);
        }
        self.down.clear();
        outcome
    }

    fn notice_crashes(&mut self) {
        for node in self.cluster.nodes() {
            if node.pid.is_none() && self.down.insert(node.name.clone()) {
                let log = std::fs::read_to_string(self.log_of(&node)).unwrap_or_default();
                let mut end: Vec<_> = log.lines().rev().take(5).collect();
                end.reverse();
                let text = format!("{} ended by itself:\n{}", node.name, end.join("\n"));
                self.workload.recorder.note(Note::Trouble(text));
            }
        }
    }

    /// Waits until every node is back and every member has caught up. Whether the lake has is for the
    /// checks to judge.
    fn await_health(&mut self) -> Result<()> {
        let client = self.cluster.client().with_timeout(Duration::from_secs(10));
        let mut last = String::new();
        let is_healthy = || match client.get("/v1/status") {
            Ok(status) => {
                let problems = status["problems"].as_array().into_iter().flatten();
                let problems = problems.filter_map(|problem| problem["what"].as_str());
                let is_lag =
                    |what: &str| what.starts_with("the lake is") || what.ends_with("buffer");
                last = problems.filter(|what| !is_lag(what)).collect::<Vec<_>>().join("; ");
                last.is_empty()
            }
            Err(failure) => {
                last = failure.to_string();
                false
            }
        };
        let recovered = wait_for(RECOVERY_TIME, is_healthy);
        recovered.with_context(|| format!("the cluster didn't recover: {last}"))?;
        self.workload.recorder.note(Note::Healthy);
        Ok(())
    }

    fn log_of(&self, node: &Node) -> PathBuf {
        self.cluster.dir().join(format!("logs/{}.log", node.name))
    }

    fn note(&self, kind: &str, target: &str) {
        self.workload.recorder.note(Note::Fault { kind: kind.into(), target: target.into() });
    }

    fn rest(&mut self, most_ms: u64) {
        std::thread::sleep(Duration::from_millis(self.rng.random_range(0..most_ms)));
    }
}

pub fn wait_for(time: Duration, mut is_done: impl FnMut() -> bool) -> Option<()> {
    let deadline = Instant::now() + time;
    while !is_done() {
        (Instant::now() < deadline).then_some(())?;
        std::thread::sleep(Duration::from_millis(200));
    }
    Some(())
}
