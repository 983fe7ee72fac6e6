//! One measured stretch of traffic, and the search for the highest rate that keeps the limits.

use crate::app::surroundings::{keep_files_cold, ship_releases};
use crate::costs::Costs;
use crate::fleet::Fleet;
use crate::traffic::{Load, Outcome, P99_LIMIT, Stop, Tally, Target, offer};
use anyhow::{Result, ensure};
use hdrhistogram::Histogram;
use serde::Serialize;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const LAG_SECONDS: f64 = 30.0;
const FIRST_RATE: f64 = 1000.0;
const LEAST_RATE: f64 = 100.0;
/// Each time in a run's spread of latencies is this many times the last.
const SPREAD_STEP: f64 = 1.1;
const TRIAL: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default, Serialize)]
pub struct Measurement {
    /// When the warm-up ended, in seconds since 1970, and how long the run lasted from then.
    pub began_at: f64,
    pub seconds: f64,
    pub offered_writes_per_second: f64,
    pub writes_per_second: f64,
    pub reads_per_second: f64,
    /// `None` when the servers are on other machines.
    pub writes_per_core_second: Option<f64>,
    pub cores: BTreeMap<String, f64>,
    /// Microseconds of CPU for each request, by process and thread.
    pub costs: Costs,
    pub ack_p50_ms: f64,
    pub ack_p99_ms: f64,
    pub ack_max_ms: f64,
    pub read_p50_ms: f64,
    pub read_p99_ms: f64,
    /// The higher of the writes' and the reads' p99, in the median second and in the worst.
    pub usual_second_p99_ms: f64,
    pub worst_second_p99_ms: f64,
    /// That figure for each second, and how many of the requests that fell due in it failed.
    pub each_second: Vec<(f64, u64)>,
    pub lag_max_seconds: f64,
    pub device_read_mb_per_second: f64,
    /// How long each of the app's releases took to ship.
    pub releases_ms: Vec<f64>,
    /// How long each step of a staged release took.
    pub stages_ms: Vec<f64>,
    /// The reads of the app's past, whose times no limit covers.
    pub past_reads: usize,
    pub past_p50_ms: f64,
    pub past_p99_ms: f64,
    pub past_max_ms: f64,
    pub past_wrong: u64,
    pub refused: u64,
    pub unknown: u64,
    /// How often each kind of failure came, with an example.
    pub failures: Vec<(u64, String)>,
    /// How many requests took up to each time, and longer than the one before. Generators' add up.
    pub write_micros: Vec<(u64, u64)>,
    pub read_micros: Vec<(u64, u64)>,
    /// Why the releases, the reads of the past or the watch on the lag broke off.
    pub errors: Vec<String>,
    pub within_limits: bool,
}

impl Measurement {
    fn p99_ms(&self) -> f64 {
        self.ack_p99_ms.max(self.read_p99_ms)
    }

    /// Whether a short trial suggests that its rate can be kept up. One pause doesn't spoil it.
    pub fn is_promising(&self) -> bool {
        is_quick(self.usual_second_p99_ms) && self.refused + self.unknown == 0
    }
}

fn is_quick(p99_ms: f64) -> bool {
    p99_ms <= P99_LIMIT.as_secs_f64() * 1000.0
}

/// Finds the highest rate that `passes`, to within a twelfth. A rate fails only if it fails twice,
/// and the climb ends only if a higher one fails too, so a bad spell can't end it early.
fn search(mut passes: impl FnMut(f64) -> Result<bool>) -> Result<f64> {
    let (mut good, mut bad) = (LEAST_RATE, FIRST_RATE);
    loop {
        if passes(bad)? || passes(bad)? {
            good = bad;
        } else if passes(1.4 * bad)? {
            good = 1.4 * bad;
        } else {
            break;
        }
        bad = 2.0 * good;
    }
    while bad / good > 1.08 {
        let rate = (good * bad).sqrt();
        *(if passes(rate)? || passes(rate)? { &mut good } else { &mut bad }) = rate;
    }
    Ok(good)
}

/// Drives one system, and counts wrong answers at every rate that it tries.
pub struct Driver<'a, T> {
    pub target: &'a T,
    pub fleet: &'static Fleet,
    pub load: Load,
    pub each_second: bool,
    pub wrong: u64,
}

impl<T: Target> Driver<'_, T> {
    /// Backs off from the best short trial until a run of the full length keeps every limit.
    pub fn highest(&mut self) -> Result<Measurement> {
        let mut rate = self.highest_trial()?;
        loop {
            self.load.gives_up = true;
            let run = self.run(rate, self.load.time);
            self.load.gives_up = false;
            match run? {
                run if run.within_limits || rate <= LEAST_RATE => return Ok(run),
                _ => rate *= 0.88,
            }
        }
    }

    pub fn highest_trial(&mut self) -> Result<f64> {
        search(|rate| Ok(self.trial(rate)?.is_promising()))
    }

    pub fn run(&mut self, writes_per_second: f64, time: Duration) -> Result<Measurement> {
        self.measure(writes_per_second, time, false)
    }

    /// A short run, with no releases.
    pub fn trial(&mut self, writes_per_second: f64) -> Result<Measurement> {
        self.measure(writes_per_second, TRIAL, true)
    }

    fn measure(
        &mut self,
        writes_per_second: f64,
        time: Duration,
        is_trial: bool,
    ) -> Result<Measurement> {
        let (target, load) = (self.target, Load { writes_per_second, time, ..self.load });
        let (fleet, stop) = (self.fleet, &Stop::default());
        let has_releases = fleet.is_app() && !is_trial;
        let (outcome, lag, releases, past) = std::thread::scope(|scope| {
            let lag = scope.spawn(|| watch_lag(target, stop));
            let releases =
                has_releases.then(|| scope.spawn(|| ship_releases(target, fleet, load, stop)));
            let past = fleet.is_app().then(|| {
                scope.spawn(|| keep_files_cold(target, load, stop));
                scope.spawn(|| target.read_the_past(fleet, stop))
            });
            let outcome = offer(target, fleet, load);
            stop.now();
            (outcome, result_of(Some(lag)), result_of(releases), result_of(past))
        });
        let Outcome { seconds, began, elapsed, cpu_seconds, costs, device_bytes, gave_up } =
            outcome?;
        let errors = [lag.as_ref().err(), releases.as_ref().err(), past.as_ref().err()];
        let errors: Vec<_> = errors.into_iter().flatten().map(|it| format!("{it:#}")).collect();
        // A search ends here. A single run may have been costly, so it keeps its other figures.
        ensure!(errors.is_empty() || !(is_trial || load.gives_up), errors.join("; "));
        errors.iter().for_each(|error| eprintln!("error beside the traffic: {error}"));
        let (releases, mut past) = (releases.unwrap_or_default(), past.unwrap_or_default());
        let elapsed = elapsed.as_secs_f64();

        let (mut total, mut p99s) = (Tally::default(), Vec::new());
        for (second, tally) in seconds.iter().enumerate() {
            total.add(tally);
            let figures = summarise(tally, 1.0);
            p99s.push(figures.p99_ms());
            if self.each_second {
                let at = began + Duration::from_secs(second as u64);
                eprintln!("  second {second:>4}, {at:.0}: {figures}");
            }
        }
        let mut run = summarise(&total, elapsed);
        (run.began_at, run.seconds) = (began.as_duration().as_secs_f64(), elapsed);
        run.cores = cpu_seconds.into_iter().map(|(role, cpu)| (role, cpu / elapsed)).collect();
        let cores: f64 = run.cores.values().sum();
        run.writes_per_core_second = (cores > 0.0).then(|| (run.writes_per_second / cores).round());
        run.costs = costs.for_each_of(total.answered());
        run.offered_writes_per_second = writes_per_second.round();
        (run.lag_max_seconds, run.errors) = (lag.unwrap_or_default(), errors);
        (run.releases_ms, run.stages_ms) = (releases.releases, releases.stages);
        run.device_read_mb_per_second = (device_bytes as f64 / 1e5 / elapsed).round() / 10.0;
        past.times.sort();
        let ms = |time: Option<&Duration>| time.map_or(0.0, |time| time.as_millis() as f64);
        (run.past_reads, run.past_max_ms) = (past.times.len(), ms(past.times.last()));
        run.past_p50_ms = ms(past.times.get(past.times.len() / 2));
        run.past_p99_ms = ms(past.times.get(past.times.len() * 99 / 100));
        run.past_wrong = past.wrong;
        total.wrong += past.wrong;
        let failures = seconds.iter().map(|tally| tally.refused + tally.unknown);
        run.each_second = p99s.iter().copied().zip(failures).collect();
        p99s.sort_by(f64::total_cmp);
        (run.usual_second_p99_ms, run.worst_second_p99_ms) =
            (p99s[p99s.len() / 2], p99s[p99s.len() - 1]);
        run.within_limits = !gave_up
            && run.errors.is_empty()
            && is_quick(run.p99_ms())
            && run.lag_max_seconds < LAG_SECONDS
            && run.refused + run.unknown + total.wrong == 0;
        self.wrong += total.wrong;
        eprintln!("  {writes_per_second:>6.0}/s for {elapsed:>3.0} s: {run}");
        if !is_trial && run.costs.of_servers() > 0.0 {
            eprint!(
                "    {:.1} µs a request in the servers:\n{}",
                run.costs.of_servers(),
                run.costs
            );
        }
        total.print_failures();
        (run.write_micros, run.read_micros) = (spread(&total.writes), spread(&total.reads));
        run.failures = total.failures.into_values().collect();
        Ok(run)
    }
}

/// Waits until the servers have digested the preload, so that it isn't charged to the run.
pub fn settle(target: &impl Target) -> Result<()> {
    target.lag_seconds()?;
    let used = || target.cpu_seconds().iter().map(|(_, cpu)| cpu).sum::<f64>();
    for _ in 0..60 {
        let before = used();
        std::thread::sleep(Duration::from_secs(1));
        if used() - before < 0.5 {
            break;
        }
    }
    Ok(())
}

fn result_of<T: Default>(thread: Option<std::thread::ScopedJoinHandle<Result<T>>>) -> Result<T> {
    thread.map_or(Ok(T::default()), |thread| thread.join().expect("a thread beside the run"))
}

/// A lake that doesn't answer is at least as far behind as it has been silent.
fn watch_lag(target: &impl Target, stop: &Stop) -> Result<f64> {
    let mut worst = 0.0f64;
    while !stop.comes_within(Duration::from_secs(1)) {
        let asked = Instant::now();
        let silence = |error| {
            Some(asked.elapsed().as_secs_f64()).filter(|it| *it >= LAG_SECONDS).ok_or(error)
        };
        worst = worst.max(target.lag_seconds().or_else(silence)?);
    }
    Ok(worst)
}

fn spread(times: &Histogram<u64>) -> Vec<(u64, u64)> {
    let steps = times.iter_log(100, SPREAD_STEP);
    let steps = steps.map(|it| (it.value_iterated_to(), it.count_since_last_iteration()));
    steps.filter(|(_, count)| *count > 0).collect()
}

pub fn summarise(tally: &Tally, seconds: f64) -> Measurement {
    let ms = |micros: u64| micros as f64 / 1000.0;
    Measurement {
        writes_per_second: (tally.writes.len() as f64 / seconds).round(),
        reads_per_second: (tally.reads.len() as f64 / seconds).round(),
        ack_p50_ms: ms(tally.writes.value_at_quantile(0.5)),
        ack_p99_ms: ms(tally.writes.value_at_quantile(0.99)),
        ack_max_ms: ms(tally.writes.max()),
        read_p50_ms: ms(tally.reads.value_at_quantile(0.5)),
        read_p99_ms: ms(tally.reads.value_at_quantile(0.99)),
        refused: tally.refused,
        unknown: tally.unknown,
        ..Measurement::default()
    }
}

impl std::fmt::Display for Measurement {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} writes/s, {} reads/s, ", self.writes_per_second, self.reads_per_second)?;
        let Self { ack_p50_ms, ack_p99_ms, ack_max_ms, .. } = self;
        write!(f, "ack p50/p99/max {ack_p50_ms:.1}/{ack_p99_ms:.1}/{ack_max_ms:.0} ms")?;
        write!(f, ", read p50/p99 {:.1}/{:.1} ms", self.read_p50_ms, self.read_p99_ms)?;
        if self.worst_second_p99_ms > 0.0 {
            write!(f, ", worst second's p99 {:.1} ms", self.worst_second_p99_ms)?;
        }
        if self.lag_max_seconds > 0.0 {
            write!(f, ", lag {:.1} s", self.lag_max_seconds)?;
        }
        if let Some(rate) = self.writes_per_core_second {
            let cores: Vec<_> =
                self.cores.iter().map(|(role, n)| format!("{role} {n:.2}")).collect();
            write!(f, ", {rate} writes/core-s (cores: {})", cores.join(", "))?;
        }
        if self.device_read_mb_per_second > 0.0 {
            write!(f, ", {} MB/s from disk", self.device_read_mb_per_second)?;
        }
        if !self.releases_ms.is_empty() {
            write!(f, ", releases {:?} ms", self.releases_ms)?;
        }
        if self.past_reads > 0 {
            write!(f, ", past p50/max {}/{} ms", self.past_p50_ms, self.past_max_ms)?;
        }
        if self.refused + self.unknown > 0 {
            write!(f, ", {} refused, {} unknown", self.refused, self.unknown)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_unlucky_trials_do_not_end_the_search() {
        let found = search(|rate| Ok(rate != 4000.0 && rate <= 13_000.0)).unwrap();
        assert!((12_000.0..=13_000.0).contains(&found), "{found}");
        assert_eq!(search(|_| Ok(false)).unwrap(), LEAST_RATE);
    }
}
