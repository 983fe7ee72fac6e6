//! `tidewater bench --evacuate`: empties the first region under the usual traffic.
//!
//! Clients keep sending to the old region's nodes. Waits here are timed from when a request is sent.

use super::{Edges, Tidewater};
use crate::fleet::{Answer, Failure, Fleet, Request};
use crate::hrana;
use crate::measure::{Driver, Measurement};
use crate::rows::{Cell, TABLES};
use crate::traffic::{Client, Load, Target};
use anyhow::Result;
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::SmallRng};
use rand_distr::{Distribution, LogNormal};
use serde::Serialize;
use serde_json::json;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

const ATTACHMENTS: &str = "CREATE TABLE attachments (id INTEGER PRIMARY KEY, body BLOB)";
const ATTACHMENT_BYTES: u64 = 256 << 10;
/// The mean size over the median, as in 300 KB and 64 KB.
const SKEW: f64 = 300.0 / 64.0;
/// Roughly what a preloaded row takes with its indexes, and what an empty database does.
const STORED_BYTES: (u64, u64) = (400, 16 << 10);

#[derive(Debug, Serialize)]
pub struct Evacuation {
    moved: u64,
    seconds: f64,
    homes_per_minute: f64,
    bytes_per_second: f64,
    mean_bytes: u64,
    /// Over the moving databases that got requests, of the longest wait that each one had.
    longest_wait_p99_ms: f64,
    longest_wait_max_ms: f64,
    /// Of all requests to databases outside the region, before and during.
    staying_p99_ms: [f64; 2],
    failed: u64,
    lag_max_seconds: f64,
}

#[derive(Default)]
struct Waits {
    counting: AtomicBool,
    longest: Mutex<HashMap<u32, Duration>>,
    staying: Mutex<Vec<Duration>>,
}

struct Timed<T>(T, Arc<Waits>);

impl Tidewater {
    /// Fills the first region's databases with incompressible bytes, up to skewed sizes.
    pub fn pad(&self, fleet: &Fleet, threads: usize, mean_bytes: u64) -> Result<()> {
        self.admin.persistently(|admin| admin.publish(&self.app, 2, ATTACHMENTS))?;
        let sizes = LogNormal::new((mean_bytes as f64 / SKEW).ln(), (2.0 * SKEW.ln()).sqrt())?;
        let pad = async |edges: &Edges, db: u32| {
            let rows: u32 = (0..TABLES.len()).map(|table| fleet.preloaded(db, table)).sum();
            let has = u64::from(rows) * STORED_BYTES.0 + STORED_BYTES.1;
            let size = sizes.sample(&mut SmallRng::seed_from_u64(db.into())) as u64;
            let missing = if self.layout.region_of(db) == 0 { size.saturating_sub(has) } else { 0 };
            // Every database is upgraded now, so that the run isn't charged for it.
            for start in (0..=missing).step_by(ATTACHMENT_BYTES as usize) {
                let cells = [start, ATTACHMENT_BYTES.min(missing - start)];
                let cells = cells.map(|number| Cell::Integer(number as i64)).into();
                let sql = "INSERT OR IGNORE INTO attachments VALUES (?, randomblob(?))";
                edges.insist(db, &hrana::encode([(sql, cells)]), |_| ()).await?;
            }
            Ok(0)
        };
        self.for_each_database(fleet, threads, pad).map(drop)
    }

    /// Runs `load` once as it is, and then for as long as the evacuation takes. Returns the last
    /// stretch's figures, the evacuation's, and how many answers were wrong.
    pub fn evacuate(
        &self,
        fleet: &'static Fleet,
        load: Load,
    ) -> Result<(Measurement, Evacuation, u64)> {
        let target = Timed(self, Arc::<Waits>::default());
        let mut driver = Driver { target: &target, fleet, load, each_second: false, wrong: 0 };
        let (waits, path) = (&target.1, format!("/v1/regions/{}", self.layout.regions[0].0));
        waits.counting.store(true, Relaxed);
        let mut run = driver.run(load.writes_per_second, load.time)?;
        let usual = p99_ms(std::mem::take(&mut waits.staying.lock()));
        waits.longest.lock().clear();

        eprintln!("Evacuating {}", self.layout.regions[0].0);
        let (mut failed, mut lag_max_seconds) = (0, 0.0f64);
        let seconds = std::thread::scope(|scope| {
            let evacuation = scope.spawn(|| {
                let started = Instant::now();
                let evacuate = format!("{path}/evacuate");
                let done = self.admin.persistently(|admin| admin.post(&evacuate, json!({})));
                waits.counting.store(false, Relaxed);
                done.map(|_| started.elapsed().as_secs_f64())
            });
            while !evacuation.is_finished() {
                run = driver.run(load.writes_per_second, load.time)?;
                failed += run.refused + run.unknown;
                lag_max_seconds = lag_max_seconds.max(run.lag_max_seconds);
            }
            anyhow::Ok(evacuation.join().expect("the evacuating thread")?)
        })?;

        let region = self.admin.persistently(|admin| admin.get(&path))?;
        let [moved, bytes] = ["moved", "moved_bytes"].map(|key| region[key].as_u64().unwrap_or(0));
        let longest: Vec<_> = waits.longest.lock().values().copied().collect();
        let evacuation = Evacuation {
            moved,
            seconds,
            homes_per_minute: (60.0 * moved as f64 / seconds).round(),
            bytes_per_second: (bytes as f64 / seconds).round(),
            mean_bytes: bytes / moved.max(1),
            longest_wait_max_ms: p99_ms(longest.iter().max().into_iter().copied().collect()),
            longest_wait_p99_ms: p99_ms(longest),
            staying_p99_ms: [usual, p99_ms(std::mem::take(&mut waits.staying.lock()))],
            failed,
            lag_max_seconds,
        };
        Ok((run, evacuation, driver.wrong))
    }
}

pub fn p99_ms(mut waits: Vec<Duration>) -> f64 {
    waits.sort_unstable();
    waits.get(waits.len() * 99 / 100).map_or(0.0, |wait| wait.as_micros() as f64 / 1000.0)
}

impl Target for Timed<&Tidewater> {
    type Client = Timed<Edges>;

    async fn client(&self, threads: usize) -> Result<Self::Client> {
        Ok(Timed(self.0.client(threads).await?, self.1.clone()))
    }

    fn cpu_seconds(&self) -> Vec<(String, f64)> {
        self.0.cpu_seconds()
    }

    fn lag_seconds(&self) -> Result<f64> {
        self.0.lag_seconds()
    }
}

impl Client for Timed<Edges> {
    async fn send(
        &self,
        fleet: &Fleet,
        request: &Request,
        on_outcome: impl FnOnce(Result<Answer<'_>, Failure>),
    ) {
        let (Self(edges, waits), db) = (self, request.place.db);
        let (counting, sent) = (waits.counting.load(Relaxed), Instant::now());
        edges.send(fleet, request, on_outcome).await;
        if counting && edges.layout.region_of(db) == 0 {
            let mut longest = waits.longest.lock();
            let longest = longest.entry(db).or_default();
            *longest = sent.elapsed().max(*longest);
        } else if counting {
            waits.staying.lock().push(sent.elapsed());
        }
    }
}

impl std::fmt::Display for Evacuation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { moved, seconds, homes_per_minute, failed, lag_max_seconds, .. } = self;
        let (megabytes, mean) = (self.bytes_per_second / 1e6, self.mean_bytes / 1000);
        write!(f, "{moved} homes of mean {mean} KB in {seconds:.1} s: ")?;
        write!(f, "{homes_per_minute} a minute, {megabytes:.1} MB/s; longest wait p99/max ")?;
        write!(f, "{:.0}/{:.0} ms; ", self.longest_wait_p99_ms, self.longest_wait_max_ms)?;
        let [before, during] = self.staying_p99_ms;
        write!(f, "others' p99 {before:.1} ms before and {during:.1} ms during; ")?;
        write!(f, "{failed} failed; lag {lag_max_seconds:.1} s")
    }
}
