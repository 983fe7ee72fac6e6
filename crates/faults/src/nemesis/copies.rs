//! Breaks off the copy of a group to a member that has lost its disk.

use super::{Nemesis, disks};
use anyhow::Result;
use rand::Rng;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::time::{Duration, Instant};
use tidewater_dev::Node;
use tidewater_model::config::Role;

/// A leader that still has its whole log sends that, and no copy.
const WAIT_FOR_A_COPY: Duration = Duration::from_secs(3);
/// A small copy takes little longer.
const LOOK_EVERY: Duration = Duration::from_millis(1);

impl Nemesis<'_> {
    pub(super) fn interrupt_copy(&mut self, edge: &Node) -> Result<()> {
        self.kill(&edge.name)?;
        disks::empty(&edge.dir)?;
        let (cluster, mut logs) = (self.cluster, Vec::new());
        for node in cluster.nodes().into_iter().filter(|node| node.role == Role::Edge) {
            let mut log = File::open(self.log_of(&node))?;
            log.seek(SeekFrom::End(0))?;
            logs.push((node.name, log));
        }
        // The copy may be over by the time that the node is known to have started.
        let sender = std::thread::scope(|scope| {
            let catching = scope.spawn(|| {
                let sender = await_sender(logs)?;
                sender.iter().try_for_each(|it| cluster.pause(it)).map(|()| sender)
            });
            let started = cluster.start_node(&edge.name);
            let sender = catching.join().expect("reading logs doesn't panic")?;
            self.paused.extend(sender.clone());
            started.map(|()| sender)
        })?;
        self.down.remove(&edge.name);
        let Some(sender) = sender else { return Ok(()) };
        self.note("InterruptedCopy", &format!("{sender} to {}", edge.name));
        match self.rng.random_range(0..3) {
            0 => self.kill(&sender),
            1 => self.kill(&edge.name),
            _ => cluster.cut(&sender, &edge.name),
        }?;
        if self.paused.remove(&sender) { cluster.resume(&sender) } else { Ok(()) }
    }
}

fn await_sender(mut logs: Vec<(String, File)>) -> Result<Option<String>> {
    let deadline = Instant::now() + WAIT_FOR_A_COPY;
    while Instant::now() < deadline {
        for (node, log) in &mut logs {
            let mut news = Vec::new();
            log.read_to_end(&mut news)?;
            if String::from_utf8_lossy(&news).contains("sending a copy") {
                return Ok(Some(node.clone()));
            }
        }
        std::thread::sleep(LOOK_EVERY);
    }
    Ok(None)
}
