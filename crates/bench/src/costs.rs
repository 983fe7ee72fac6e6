//! What each thread of each process has computed, and how much of that falls to a request.

use serde::Serialize;
use std::collections::{BTreeMap, HashMap};
use std::fmt::{self, Display};
use std::time::Duration;

/// This process. Its cost is shown beside the servers', and is no part of their sum.
const GENERATOR: &str = "generator";
/// Threads that cost a request less than this many microseconds aren't printed.
const LEAST_SHOWN: f64 = 0.3;

/// A name and an id.
pub type Process = (String, u32);

/// Every running thread's time on a core so far, by the thread's id. The scheduler counts it in
/// nanoseconds, where a process's total is in hundredths of a second.
pub struct Reading(HashMap<u32, Thread>);

struct Thread {
    process: String,
    name: String,
    time: Duration,
}

/// Microseconds, by process and then by the name of the thread.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Costs(BTreeMap<String, BTreeMap<String, f64>>);

impl Reading {
    pub fn of(servers: &[Process]) -> Self {
        let (own, mut threads) = ((GENERATOR.to_owned(), std::process::id()), HashMap::new());
        for (process, pid) in servers.iter().chain([&own]) {
            let tasks = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten();
            threads.extend(tasks.flatten().filter_map(|task| {
                let read = |file| std::fs::read_to_string(task.path().join(file)).ok();
                let time =
                    Duration::from_nanos(read("schedstat")?.split(' ').next()?.parse().ok()?);
                let thread = Thread { process: process.clone(), name: read("comm")?, time };
                Some((task.file_name().to_str()?.parse().ok()?, thread))
            }));
        }
        Self(threads)
    }

    /// It misses what a thread that has ended meanwhile did, so read often.
    pub fn since(&self, earlier: &Self) -> Costs {
        let mut costs = Costs::default();
        for (id, thread) in &self.0 {
            let before = earlier.0.get(id).map_or(Duration::ZERO, |it| it.time);
            let micros = thread.time.saturating_sub(before).as_secs_f64() * 1e6;
            *costs.at(&thread.process, thread.name.trim_end()) += micros;
        }
        costs
    }
}

impl Costs {
    fn at(&mut self, process: &str, thread: &str) -> &mut f64 {
        self.0.entry(process.into()).or_default().entry(thread.into()).or_default()
    }

    pub fn add(&mut self, other: &Self) {
        for (process, threads) in &other.0 {
            threads.iter().for_each(|(thread, micros)| *self.at(process, thread) += micros);
        }
    }

    pub fn for_each_of(mut self, requests: u64) -> Self {
        for threads in self.0.values_mut() {
            let share = |micros: f64| (micros * 100.0 / requests.max(1) as f64).round() / 100.0;
            threads.values_mut().for_each(|micros| *micros = share(*micros));
            threads.retain(|_, micros| *micros > 0.0);
        }
        self
    }

    pub fn of_servers(&self) -> f64 {
        let servers = self.0.iter().filter(|(process, _)| *process != GENERATOR);
        servers.flat_map(|(_, threads)| threads.values()).sum()
    }
}

/// A line for each process, with its dearest threads first.
impl Display for Costs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (process, threads) in &self.0 {
            let mut shown: Vec<_> = threads.iter().filter(|it| *it.1 >= LEAST_SHOWN).collect();
            shown.sort_by(|a, b| b.1.total_cmp(a.1));
            let shown: Vec<_> = shown.iter().map(|(name, it)| format!("{name} {it:.1}")).collect();
            let sum: f64 = threads.values().sum();
            writeln!(f, "    {process:<10}{sum:>7.1} µs  {}", shown.join(", "))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_threads_time_is_found_under_its_name_and_the_generators_is_not_the_servers() {
        let used = || rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        let before = Reading::of(&[]);
        let spin = move || {
            while Duration::try_from(used()).unwrap() < Duration::from_millis(50) {}
            Reading::of(&[]).since(&before)
        };
        let thread = std::thread::Builder::new().name("spinner".into()).spawn(spin).unwrap();
        let costs = thread.join().unwrap().for_each_of(1000);
        assert!(costs.0[GENERATOR]["spinner"] >= 35.0, "{costs}");
        assert_eq!(costs.of_servers(), 0.0);
    }
}
