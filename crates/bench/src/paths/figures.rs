//! Times one path: each operation's latency, and the servers' CPU until they have digested them all.

use crate::nodes::Nodes;
use crate::traffic::on_threads;
use anyhow::Result;
use serde::Serialize;
use std::collections::BTreeMap;
use std::time::Duration;

/// Servers have settled once they use under `QUIET_CORES` for one `SAMPLE_TIME`.
const SAMPLE_TIME: Duration = Duration::from_millis(200);
const QUIET_CORES: f64 = 0.15;
const MOST_SAMPLES: usize = 100;

/// A system's server processes.
pub trait Servers: Sync {
    /// The CPU time of each so far, with its role.
    fn cpu_seconds(&self) -> Vec<(String, f64)>;

    /// Returns once the changes' consumer has every write so far.
    fn catch_up(&self) -> Result<()>;

    fn settle(&self) -> Result<BTreeMap<String, f64>> {
        self.catch_up()?;
        let total = || self.cpu_seconds().iter().map(|(_, seconds)| seconds).sum::<f64>();
        for _ in 0..MOST_SAMPLES {
            let before = total();
            std::thread::sleep(SAMPLE_TIME);
            if total() - before < QUIET_CORES * SAMPLE_TIME.as_secs_f64() {
                break;
            }
        }
        let mut by_role = BTreeMap::new();
        for (role, seconds) in self.cpu_seconds() {
            *by_role.entry(role).or_default() += seconds;
        }
        Ok(by_role)
    }
}

impl Servers for Nodes {
    fn cpu_seconds(&self) -> Vec<(String, f64)> {
        self.cpu_seconds()
    }

    fn catch_up(&self) -> Result<()> {
        self.catch_up()
    }
}

#[derive(Serialize)]
pub struct Figures {
    path: &'static str,
    way: &'static str,
    operations: usize,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
    /// For each operation.
    cpu_us: f64,
    cpu_us_by_role: BTreeMap<String, f64>,
}

impl Figures {
    /// Runs `client` on that many threads. Each returns its operations' latencies.
    pub fn measure(
        (path, way): (&'static str, &'static str),
        servers: &impl Servers,
        clients: usize,
        client: impl AsyncFn(usize) -> Result<Vec<Duration>> + Sync,
    ) -> Result<Self> {
        let before = servers.settle()?;
        let mut latencies = on_threads(clients, client)?.concat();
        let mut cpu_us_by_role = servers.settle()?;
        let operations = latencies.len();
        for (role, used) in &mut cpu_us_by_role {
            *used = ((*used - before[role]) * 1e6 / operations as f64).round();
        }
        latencies.sort();
        let ms = |share: f64| {
            latencies[(operations as f64 * share).ceil() as usize - 1].as_micros() as f64 / 1e3
        };
        let (p50_ms, p99_ms, max_ms) = (ms(0.5), ms(0.99), ms(1.0));
        let cpu_us = cpu_us_by_role.values().sum();
        let figures =
            Self { path, way, operations, p50_ms, p99_ms, max_ms, cpu_us, cpu_us_by_role };
        println!("{figures}");
        Ok(figures)
    }
}

impl std::fmt::Display for Figures {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { path, way, operations, p50_ms, p99_ms, cpu_us, .. } = self;
        let roles: Vec<_> =
            self.cpu_us_by_role.iter().map(|(role, us)| format!("{role} {us}")).collect();
        write!(f, "{path:<16} {way:<8} {operations:>6} times, ")?;
        write!(f, "p50 {p50_ms:>7.2} ms, p99 {p99_ms:>7.2} ms, ")?;
        write!(f, "CPU {cpu_us:>6} µs ({})", roles.join(", "))
    }
}
