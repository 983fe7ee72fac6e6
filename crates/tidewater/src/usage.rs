//! An edge's thread for usage. It adds up what the serving threads have noted, and writes that out.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use tidewater_control::Control;
use tidewater_edge::Edge;
use tidewater_model::usage::{Hour, Tally, Used};
use tidewater_model::{DbId, GroupId, Result};
use tidewater_net::Net;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

const GATHER_EVERY: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_secs(30);
/// How long a node that is stopping waits for its counts to be written.
const PATIENCE: Duration = Duration::from_secs(2);
/// Between pages of sizes, so that requests get the core's lock.
const PAUSE: Duration = Duration::from_millis(1);

pub struct Usage(mpsc::Sender<oneshot::Sender<()>>);

struct Counter {
    edge: Edge,
    control: Control,
    net: Net,
    runtime: Handle,
    tally: Tally,
    /// How many requests the last gathering found.
    gathered: usize,
    /// The last of a group's databases whose size has been noted on a day. New ones have higher ids.
    sized: BTreeMap<(u32, GroupId), DbId>,
}

impl Usage {
    pub fn start(edge: Edge, control: Control) -> std::io::Result<Self> {
        let (net, runtime) = (control.router().net().clone(), Handle::current());
        let ((tally, gathered, sized), (asker, asked)) = (Default::default(), mpsc::channel());
        let mut counter = Counter { edge, control, net, runtime, tally, gathered, sized };
        // The core notes nothing until this.
        counter.gather();
        std::thread::Builder::new().name("usage".into()).spawn(move || counter.run(&asked))?;
        Ok(Self(asker))
    }

    pub async fn write_now(&self) {
        let (done, written) = oneshot::channel();
        _ = self.0.send(done);
        _ = tokio::time::timeout(PATIENCE, written).await;
    }
}

impl Counter {
    fn run(mut self, asked: &mpsc::Receiver<oneshot::Sender<()>>) {
        let period = Duration::from_secs(self.net.config().edge.usage_seconds.get().into());
        // Edges that start together must not all write at once.
        let mut due = Instant::now() + period.mul_f64(rand::random_range(0.5..1.0));
        loop {
            let asker = match asked.recv_timeout(GATHER_EVERY) {
                Err(RecvTimeoutError::Disconnected) => return,
                asker => asker.ok(),
            };
            self.gather();
            let began = Instant::now();
            match asker {
                None if began < due => continue,
                None => self.note_sizes(),
                Some(_) => {}
            }
            due = began + period;
            if let Err(error) = self.write_all() {
                tracing::warn!(%error, "usage will be written later");
                due = Instant::now() + period.min(RETRY_AFTER);
            }
            _ = asker.map(|it| it.send(()));
        }
    }

    fn gather(&mut self) {
        let used = self.edge.take_usage(Vec::with_capacity(2 * self.gathered));
        self.gathered = used.len();
        self.add(used);
    }

    fn add(&mut self, used: Vec<Used>) {
        let dropped = self.tally.add(Hour::of(self.net.now()), used);
        metrics::counter!("tidewater_usage_dropped_total").increment(dropped as u64);
    }

    fn note_sizes(&mut self) {
        let today = Hour::of(self.net.now()).day();
        self.sized.retain(|(day, _), _| *day == today);
        for group in self.edge.groups_led() {
            let mut after = self.sized.get(&(today, group)).copied().unwrap_or_default();
            while let (sizes, Some(last)) = self.edge.sizes(group, after) {
                self.add(sizes);
                after = last;
                std::thread::sleep(PAUSE);
            }
            self.sized.insert((today, group), after);
        }
    }

    fn write_all(&mut self) -> Result<()> {
        self.write_sealed()?;
        self.tally.seal(rand::random);
        self.write_sealed()
    }

    fn write_sealed(&mut self) -> Result<()> {
        loop {
            let (control, batches) = (self.control.clone(), self.tally.next_write());
            let count @ 1.. = batches.len() else { return Ok(()) };
            let (done, written) = mpsc::channel();
            self.runtime.spawn(async move { done.send(control.write_usage(&batches).await) });
            loop {
                match written.recv_timeout(GATHER_EVERY) {
                    Ok(outcome) => break outcome?,
                    Err(RecvTimeoutError::Timeout) => self.gather(),
                    Err(RecvTimeoutError::Disconnected) => return Ok(()),
                }
            }
            self.tally.note_written(count);
            self.gather();
        }
    }
}
