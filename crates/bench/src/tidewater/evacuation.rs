//! `tidewater bench --evacuate`: empties the first region under the usual traffic.
//!
//! Clients stay where they are. The app's servers follow their databases, and stock clients keep
//! sending to the old region's edges.

use super::stage::Stage;
use super::timeline::ms;
use super::{Edges, Tidewater};
use crate::app::FIRST_VERSION;
use crate::fleet::Fleet;
use crate::hrana;
use crate::measure::{Driver, Measurement};
use crate::rows::Cell;
use anyhow::Result;
use rand::{SeedableRng, rngs::SmallRng};
use rand_distr::{Distribution, LogNormal};
use serde::Serialize;
use serde_json::json;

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
    /// While the middle four fifths of the bytes were sent, so without the first and last steps.
    copying_bytes_per_second: f64,
    mean_bytes: u64,
    /// Over the moving databases that got requests, of the longest wait that each one had.
    longest_wait_p99_ms: f64,
    longest_wait_max_ms: f64,
    /// Of all requests to databases outside the region, before and during.
    staying_p99_ms: [f64; 2],
    failed: u64,
    lag_max_seconds: f64,
}

impl Tidewater {
    /// Fills the first region's databases with incompressible bytes, up to skewed sizes.
    pub fn pad(&self, fleet: &Fleet, threads: usize, mean_bytes: u64) -> Result<()> {
        let mut table = format!("feature_{FIRST_VERSION}");
        if !fleet.is_app() {
            self.admin.persistently(|admin| admin.publish(&self.app, 2, ATTACHMENTS))?;
            table = "attachments".into();
        }
        let sql = &*format!("INSERT OR IGNORE INTO {table} (id, body) VALUES (?, randomblob(?))");
        let sizes = LogNormal::new((mean_bytes as f64 / SKEW).ln(), (2.0 * SKEW.ln()).sqrt())?;
        let pad = async |edges: &Edges, db: u32| {
            let rows: u32 = fleet.rows.preloaded[db as usize].iter().sum();
            let has = u64::from(rows) * STORED_BYTES.0 + STORED_BYTES.1;
            let size = sizes.sample(&mut SmallRng::seed_from_u64(db.into())) as u64;
            let missing = if self.layout.region_of(db) == 0 { size.saturating_sub(has) } else { 0 };
            // Every database is upgraded now, so that the run isn't charged for it.
            for start in (0..=missing).step_by(ATTACHMENT_BYTES as usize) {
                let cells = [start, ATTACHMENT_BYTES.min(missing - start)];
                let cells = cells.map(|number| Cell::Integer(number as i64)).into();
                edges.insist(db, &hrana::encode([(sql, cells)]), |_| ()).await?;
            }
            Ok(0)
        };
        self.for_each_database(fleet, (threads, 1), pad).map(drop)
    }

    /// Runs the traffic for its time, and then for as long as the evacuation takes.
    pub fn evacuate(&self, driver: &mut Driver<Self>) -> Result<(Measurement, Evacuation)> {
        let (stage, (name, edges)) = (Stage::new(self, driver.fleet)?, &self.layout.regions[0]);
        let (timeline, path) = (&stage.timeline, format!("/v1/regions/{name}"));
        let (run, (calm, during, waits, rate)) = stage.play(driver, driver.load.time, |calm| {
            eprintln!("Evacuating {name}");
            timeline.take_longest_waits();
            let admin = self.admin.with_timeout(None);
            let (done, rate) =
                stage.rate_during(0..edges.len(), "tidewater_moved_bytes_total", || {
                    admin.persistently(|admin| admin.post(&format!("{path}/evacuate"), json!({})))
                });
            done?;
            Ok((calm.clone(), calm.end..timeline.now(), timeline.take_longest_waits(), rate))
        })?;

        let region = self.admin.persistently(|admin| admin.get(&path))?;
        let [moved, bytes] = ["moved", "moved_bytes"].map(|key| region[key].as_u64().unwrap_or(0));
        let moving = (0..).zip(waits).filter(|(db, _)| self.layout.region_of(*db) == 0);
        let mut waits: Vec<_> = moving.map(|(_, wait)| wait).filter(|it| !it.is_zero()).collect();
        waits.sort_unstable();
        let seconds = (during.end - during.start).as_secs_f64();
        let staying = |span| timeline.summary(span, |edge| edge >= edges.len()).p99_ms;
        let evacuation = Evacuation {
            moved,
            seconds,
            homes_per_minute: (60.0 * moved as f64 / seconds).round(),
            bytes_per_second: (bytes as f64 / seconds).round(),
            copying_bytes_per_second: rate,
            mean_bytes: bytes / moved.max(1),
            longest_wait_max_ms: waits.last().copied().map_or(0.0, ms),
            longest_wait_p99_ms: waits.get(waits.len() * 99 / 100).copied().map_or(0.0, ms),
            failed: timeline.summary(during.clone(), |_| true).failed,
            staying_p99_ms: [calm, during].map(staying),
            lag_max_seconds: run.lag_max_seconds,
        };
        Ok((run, evacuation))
    }
}

impl std::fmt::Display for Evacuation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { moved, seconds, homes_per_minute, failed, lag_max_seconds, .. } = self;
        let (megabytes, mean) = (self.bytes_per_second / 1e6, self.mean_bytes / 1000);
        write!(f, "{moved} homes of mean {mean} KB in {seconds:.1} s: ")?;
        write!(f, "{homes_per_minute} a minute, {megabytes:.1} MB/s, ")?;
        write!(
            f,
            "{:.1} MB/s while copying; longest wait p99/max ",
            self.copying_bytes_per_second / 1e6
        )?;
        write!(f, "{:.0}/{:.0} ms; ", self.longest_wait_p99_ms, self.longest_wait_max_ms)?;
        let [before, during] = self.staying_p99_ms;
        write!(f, "others' p99 {before:.1} ms before and {during:.1} ms during; ")?;
        write!(f, "{failed} failed; lag {lag_max_seconds:.1} s")
    }
}
