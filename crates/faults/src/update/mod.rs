//! Takes a loaded cluster through an update of Tidewater, a rollback, a second update and finalizing, as
//! the manual tells an operator to.

mod balanced;

use crate::nemesis::{Fault, Nemesis, wait_for};
use crate::record::Note;
use crate::workload::{RECOVERY_TIME, Workload};
use anyhow::{Context, Result, ensure};
use balanced::Balanced;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};
use tidewater_dev::{Cluster, Node};
use tidewater_model::config::Role;

const FINALIZE: &str = "/v1/cluster/finalize";
/// How long new rounds of faults begin, each time that there are some.
const STORM: Duration = Duration::from_secs(5);

pub struct Update<'a> {
    pub cluster: &'a Cluster,
    pub workload: &'a Workload,
    pub old: &'a Path,
    pub new: &'a Path,
    /// They come half way through each pass, and at the end. With none, no request may fail.
    pub faults: Vec<Fault>,
}

impl Update<'_> {
    pub fn run(mut self) {
        let recorder = &self.workload.recorder;
        let clients = Balanced::prepare(self.cluster, recorder, !self.faults.is_empty());
        recorder.note(Note::Finalized(false));
        recorder.note(Note::Healthy);
        self.workload.phones_wait.store(!self.workload.can_phones_pull(), SeqCst);
        self.workload.run(|_| {
            if let Err(error) = clients.and_then(|it| it.run_during(|| self.go_through_it())) {
                recorder.note(Note::Trouble(format!("{error:#}")));
            }
        });
    }

    fn go_through_it(&mut self) -> Result<()> {
        let before = self.version()?;
        for program in [self.new, self.old, self.new] {
            self.pass(program)?;
            ensure!(self.version()? == before, "the cluster's version has changed by itself");
        }
        self.workload.phones_wait.store(false, SeqCst);
        // The workload's evacuations may just be founding or retiring a group.
        let after =
            self.cluster.client().patiently(|it| it.post(FINALIZE, json!({})))?["version"].take();
        self.workload.recorder.note(Note::Finalized(true));
        eprintln!("finalizing took the cluster from version {before} to {after}");
        ensure!(self.newest_spoken()?.iter().all(|it| *it == after), "{after} is not the newest");
        self.cause_faults();
        ensure!(self.version()? == after, "the cluster is no longer at version {after}");
        if after != before {
            self.try_to_roll_back()?;
        }
        Ok(())
    }

    fn pass(&mut self, program: &Path) -> Result<()> {
        let mut nodes = self.cluster.nodes();
        // Half way, every role and region has nodes of both versions.
        nodes.sort_by_key(|node| !node.name.ends_with("-1"));
        let (first, rest) = nodes.split_at(nodes.partition_point(|it| it.name.ends_with("-1")));
        first.iter().try_for_each(|node| self.restart(node, program))?;
        if self.newest_spoken()?.windows(2).any(|pair| pair[0] != pair[1]) {
            let reply = self.cluster.client().patiently(|it| it.post(FINALIZE, json!({})));
            let is_refused = reply.as_ref().is_err_and(|failure| failure.code == "CONFLICT");
            ensure!(is_refused, "finalizing beside old nodes gave {reply:?}");
        }
        self.cause_faults();
        rest.iter().try_for_each(|node| self.restart(node, program))
    }

    fn restart(&self, node: &Node, program: &Path) -> Result<()> {
        self.stop(node)?;
        self.start(node, program)
    }

    fn stop(&self, node: &Node) -> Result<()> {
        self.await_answer(node, "/ready?stop")?;
        self.cluster.signal(&node.name, Signal::TERM)?;
        let is_gone = || self.cluster.manifest().node(&node.name).is_ok_and(|it| it.pid.is_none());
        wait_for(RECOVERY_TIME, is_gone).with_context(|| format!("{} ignores SIGTERM", node.name))
    }

    fn start(&self, node: &Node, program: &Path) -> Result<()> {
        eprintln!("starting {} with {}", node.name, program.display());
        self.cluster.install(&node.name, program)?;
        self.cluster.start_node(&node.name)?;
        self.await_answer(node, "/ready")
    }

    fn await_answer(&self, node: &Node, path: &str) -> Result<()> {
        let client = self.cluster.client_of(&node.name)?;
        let answers = || node.role == Role::Store || client.get(path).is_ok();
        wait_for(RECOVERY_TIME, answers)
            .with_context(|| format!("{path} at {} gives {:?}", node.name, client.get(path)))
    }

    fn try_to_roll_back(&self) -> Result<()> {
        let node = &self.cluster.nodes()[1];
        self.stop(node)?;
        ensure!(self.start(node, self.old).is_err(), "the old program runs after finalizing");
        self.start(node, self.new)
    }

    fn cause_faults(&mut self) {
        if !self.faults.is_empty() {
            // Each nemesis draws the same places in the list.
            self.faults.rotate_left(1);
            Nemesis::new(self.cluster, None, self.workload)
                .run(&self.faults, Instant::now() + STORM);
        }
    }

    fn version(&self) -> Result<Value> {
        Ok(self.cluster.client().get("/v1/cluster")?["version"].take())
    }

    fn newest_spoken(&self) -> Result<Vec<Value>> {
        let cluster = self.cluster.client().get("/v1/cluster")?;
        let nodes = cluster["nodes"].as_array().into_iter().flatten();
        Ok(nodes.filter_map(|it| it["cluster_versions"].as_array()?.last().cloned()).collect())
    }
}
