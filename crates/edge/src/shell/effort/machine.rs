//! Measures the machine for the edge's verdicts on itself: how much more CPU it could get, and how long its
//! disk takes to read. Each has a thread, since a disk may keep its own waiting.

use crate::Core;
use crate::shell::meter::Reading;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io, thread};
use tidewater_replication::relief::{Cores, WINDOW};
use tidewater_replication::{Disk, Gauges};

/// Serving threads are kept from running if they are late for this many cores' time, and get less than the
/// second share of that.
const LATE_CORES: f32 = 0.7;
const RUNNING_SHARE: f32 = 0.7;
/// With this many cores idle, it is not the machine that keeps them.
const IDLE_CORES: f32 = 0.5;

/// Its threads end once it is dropped.
pub struct Machine {
    gauges: Gauges,
    disk: Arc<dyn Disk>,
    loops: usize,
    /// What the serving threads have done in the present window.
    work: Mutex<Reading>,
}

impl Machine {
    pub fn of(core: &Core) -> Self {
        let (gauges, disk) = (core.env.raft.gauges(), core.env.disk.clone());
        Self { gauges, disk, loops: core.env.config.loops, work: Mutex::default() }
    }

    pub fn note(&self, reading: Reading) {
        *self.work.lock() += reading;
    }

    pub fn keep_measuring(self: &Arc<Self>) -> io::Result<()> {
        self.repeat("probe", |this| {
            this.disk.probe().into_iter().for_each(|it| this.gauges.note_probe(it))
        })?;
        let mut before = Times::now();
        self.repeat("gauge", move |this| {
            let (now, work) = (Times::now(), std::mem::take(&mut *this.work.lock()));
            let span = now.at - before.at;
            let cores = |time: Duration| time.div_duration_f32(span);
            let usage = Usage {
                used: cores(now.used - before.used),
                idle: now.idle.zip(before.idle).map(|(now, was)| cores(now.saturating_sub(was))),
                allowed: thread::available_parallelism().map_or(f32::MAX, |it| it.get() as f32),
                serving: cores(work.cpu_time),
                late: cores(work.late_time),
            };
            this.gauges.note_cores(usage.cores(this.loops), span);
            before = now;
        })
    }

    fn repeat(
        self: &Arc<Self>,
        name: &str,
        mut step: impl FnMut(&Self) + Send + 'static,
    ) -> io::Result<()> {
        let this = Arc::downgrade(self);
        let run = move || loop {
            thread::sleep(WINDOW);
            let Some(this) = this.upgrade() else { return };
            step(&this);
        };
        thread::Builder::new().name(name.into()).spawn(run).map(drop)
    }
}

struct Times {
    at: Instant,
    used: Duration,
    /// Of the cores that the process may run on, if the kernel says.
    idle: Option<Duration>,
}

impl Times {
    fn now() -> Self {
        let used = clock_gettime(ClockId::ProcessCPUTime).try_into().expect("a time above zero");
        let [stat, status] = ["/proc/stat", "/proc/thread-self/status"].map(fs::read_to_string);
        let ticks =
            stat.ok().zip(status.ok()).and_then(|(stat, status)| idle_ticks(&stat, &status));
        let tick = Duration::from_secs(1) / rustix::param::clock_ticks_per_second() as u32;
        Self { at: Instant::now(), used, idle: ticks.map(|ticks| tick.mul_f64(ticks as f64)) }
    }
}

/// A core that waits for the disk is idle too. Some sandboxes give only zeros, which say nothing.
fn idle_ticks(stat: &str, status: &str) -> Option<u64> {
    let mask = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed:"))?;
    let digits = Vec::from_iter(mask.chars().rev().filter_map(|it| it.to_digit(16)));
    let is_allowed =
        |core: &usize| digits.get(core / 4).is_some_and(|it| it >> (core % 4) & 1 == 1);
    let of_core = |line: &str| {
        let mut words = line.strip_prefix("cpu")?.split(' ');
        words.next()?.parse().ok().filter(is_allowed)?;
        words.skip(3).take(2).map(|it| it.parse::<u64>().ok()).sum::<Option<u64>>()
    };
    Some(stat.lines().filter_map(of_core).sum()).filter(|ticks| *ticks > 0)
}

/// One window, in cores.
struct Usage {
    used: f32,
    idle: Option<f32>,
    /// By its affinity and its quota.
    allowed: f32,
    /// What the serving threads used, and their time in turns that kept work waiting.
    serving: f32,
    late: f32,
}

impl Usage {
    /// The edge can grow until its machine, its quota or its loops are full.
    fn cores(&self, loops: usize) -> Cores {
        let Self { used, allowed, serving, late, .. } = *self;
        let idle = self.idle.unwrap_or(f32::MAX);
        let by_loops = used * (loops as f32 / serving.max(late).max(f32::EPSILON) - 1.0);
        let is_kept = late >= LATE_CORES && serving < RUNNING_SHARE * late;
        let spare = if is_kept { 0.0 } else { idle.min(allowed - used).min(by_loops).max(0.0) };
        Cores { used, spare, is_capped: is_kept && idle >= IDLE_CORES }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edge_has_what_its_machine_its_quota_and_its_loops_all_leave_it() {
        let spare = |used, idle, allowed, (serving, late), loops| {
            let cores = Usage { used, idle: Some(idle), allowed, serving, late }.cores(loops);
            (cores.spare, cores.is_capped)
        };
        assert_eq!(spare(0.5, 0.5, 1.0, (0.25, 0.0), 1), (0.5, false));
        assert_eq!(spare(0.25, 0.0, 1.0, (0.25, 0.5), 1), (0.0, false), "others have the rest");
        assert_eq!(spare(1.5, 30.0, 2.0, (1.0, 0.5), 4), (0.5, false), "a quota of two cores");
        assert_eq!(spare(3.0, 5.0, 8.0, (2.0, 2.0), 2), (0.0, false), "both loops are full");
        assert_eq!(spare(3.0, 5.0, 8.0, (2.0, 2.0), 4), (3.0, false));
        assert_eq!(
            spare(0.3, 30.0, 1.0, (0.3, 1.0), 4),
            (0.0, true),
            "a quota of less than a core"
        );
    }

    #[test]
    fn only_the_cores_that_it_may_use_count_as_idle() {
        let stat = "cpu  9 9 9 900 90\ncpu0 1 1 1 100 10 1\ncpu1 2 2 2 200 20 2\ncpu2 3 3 3 0 0 3\nintr 5\n";
        let idle = |mask| idle_ticks(stat, &format!("Name:\tx\nCpus_allowed:\t{mask}\n"));
        assert_eq!(["2", "ff,00000007", "4"].map(idle), [Some(220), Some(330), None]);
    }
}
