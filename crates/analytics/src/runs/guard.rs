//! Keeps a lake node within its stated memory, whatever its queries' operators report.
//!
//! Near that limit, freed memory goes back to the kernel at once. If the node is still too large, the runs that
//! have [allocated](super::measured) the most are ended. Ingest and commits have no runs, and are never touched.

use super::measured::{Account, set_brake};
use super::{Ending, RunState};
use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// What is kept free below the limit, since a run grows until it has noticed its end.
const MARGIN_BYTES: usize = 384 << 20;
/// Freed memory goes back from this far below the margin, each time that the node has grown by half as much.
const PURGE_BYTES: usize = 128 << 20;
/// Ending a smaller run wouldn't help.
const LEAST_VICTIM_BYTES: usize = 16 << 20;
/// How long a run has to give its memory back, before others are ended in its place.
const TIME_TO_END: Duration = Duration::from_secs(2);
const TIME_TO_END_A_STEP: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(25);
const LOOK_EVERY_IN_QUERIES: Duration = Duration::from_millis(4);

/// The process, as the kernel and the allocator see it.
pub trait Process {
    fn resident_bytes(&self) -> usize;
    fn give_back_free_memory(&self);
}

/// It runs for ever, so it needs a thread of its own.
pub fn guard_memory(process: impl Process, limit_bytes: usize) -> ! {
    let mut guard = Guard::new(limit_bytes);
    loop {
        let has_runs = super::are_any();
        std::thread::sleep(if has_runs { LOOK_EVERY_IN_QUERIES } else { LOOK_EVERY });
        let is_braking = guard.look(&process, super::all, Instant::now());
        set_brake(is_braking);
    }
}

struct Guard {
    most_bytes: usize,
    /// The least that the node has had since the last purge.
    purged_bytes: usize,
    /// The runs that were ended and still have their memory, each with the time of its end.
    victims: Vec<(Account, Instant)>,
}

impl Guard {
    fn new(limit_bytes: usize) -> Self {
        let most_bytes = limit_bytes.saturating_sub(MARGIN_BYTES);
        Self { most_bytes, purged_bytes: 0, victims: Vec::new() }
    }

    /// Says whether queries must be held back, as a run that was ended still has its memory.
    fn look(
        &mut self,
        process: &impl Process,
        runs: impl Fn() -> Vec<Arc<RunState>>,
        now: Instant,
    ) -> bool {
        let resident = process.resident_bytes();
        self.purged_bytes = self.purged_bytes.min(resident);
        if resident + PURGE_BYTES <= self.most_bytes {
            return false;
        }
        let is_large = |account: Account| account.bytes() >= LEAST_VICTIM_BYTES;
        self.victims.retain(|&(it, ended)| {
            let time = if it.is_in_a_step() { TIME_TO_END_A_STEP } else { TIME_TO_END };
            is_large(it) && now < ended + time
        });
        let runs = runs().into_iter().filter(|it| it.ending().is_none());
        let mut runs = Vec::from_iter(runs.map(|it| (it.account.bytes(), it)));
        runs.sort_by_key(|it| Reverse(it.0));
        let has_large = runs.first().is_some_and(|it| it.0 >= LEAST_VICTIM_BYTES);
        let is_pressed = resident > self.most_bytes && (has_large || !self.victims.is_empty());
        if is_pressed || resident >= self.purged_bytes + PURGE_BYTES / 2 {
            set_brake(is_pressed);
            process.give_back_free_memory();
            self.purged_bytes = process.resident_bytes();
        }
        if !is_pressed || self.purged_bytes <= self.most_bytes {
            return false;
        }
        let mut coming_back: usize = self.victims.iter().map(|it| it.0.bytes()).sum();
        let all = coming_back + runs.iter().map(|it| it.0).sum::<usize>();
        for (bytes, run) in runs {
            if self.purged_bytes <= self.most_bytes + coming_back || bytes < LEAST_VICTIM_BYTES {
                break;
            }
            let is_crowded = all > bytes / 2 * 3;
            run.end(if run.is_idle() { Ending::GaveWay } else { Ending::Full { is_crowded } });
            metrics::counter!("tidewater_query_runs_ended_for_memory_total").increment(1);
            self.victims.push((run.account, now));
            coming_back += bytes;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Run, note_allocated, note_freed};
    use super::*;
    use crate::memory::QueryMemory;
    use std::cell::Cell;

    const MIB: usize = 1 << 20;
    const LIMIT: usize = 1000 * MIB + MARGIN_BYTES;

    #[derive(Default)]
    struct Pretended {
        used: Cell<usize>,
        freed: Cell<usize>,
    }

    impl Process for Pretended {
        fn resident_bytes(&self) -> usize {
            self.used.get() + self.freed.get()
        }

        fn give_back_free_memory(&self) {
            self.freed.set(0);
        }
    }

    fn run_with(address: usize, bytes: usize) -> Run {
        let run = Run::start(&Arc::new(QueryMemory::new(MIB)));
        run.account.charge(|| note_allocated(address, bytes));
        run
    }

    #[test]
    fn small_allocations_add_up_and_any_thread_can_free_them() {
        let (run, start) = (run_with(0, 0), (10 << 30) + 4096);
        let addresses = move || (start..start + 64 * MIB).step_by(48);
        run.account.charge(|| addresses().for_each(|it| note_allocated(it, 48)));
        assert_eq!(run.account.bytes(), 64 * MIB);
        std::thread::spawn(move || addresses().for_each(|it| note_freed(it, 48))).join().unwrap();
        assert_eq!(run.account.bytes(), 0);
    }

    #[test]
    fn the_largest_run_is_ended_only_if_a_purge_does_not_help() {
        let runs = [(1 << 30, 500), (2 << 30, 300), (3 << 30, 8)];
        let runs = runs.map(|(address, mib)| run_with(address, mib * MIB));
        let (process, mut guard, now) = (Pretended::default(), Guard::new(LIMIT), Instant::now());
        let mut look = |used_mib: usize, now| {
            process.used.set(used_mib * MIB);
            process.freed.set(300 * MIB);
            let is_braking = guard.look(&process, || runs.iter().map(Run::state).collect(), now);
            set_brake(false);
            (is_braking, runs.each_ref().map(|it| it.ending().is_some()))
        };
        assert_eq!(look(990, now), (false, [false; 3]));
        assert_eq!(look(1010, now), (true, [true, false, false]));
        assert_eq!(runs[0].ending(), Some(Ending::Full { is_crowded: true }));
        assert_eq!(look(1100, now), (true, [true, false, false]));

        note_freed(1 << 30, 500 * MIB);
        assert_eq!(look(1010, now), (true, [true, true, false]));
        assert_eq!(runs[1].ending(), Some(Ending::Full { is_crowded: false }));
        assert!(runs[1].account.charge(|| look(1010, now + TIME_TO_END).0));
        assert_eq!(look(1010, now + TIME_TO_END), (false, [true, true, false]));
    }

    #[test]
    fn as_many_runs_are_ended_as_it_takes() {
        let runs = [(4 << 30, 40), (5 << 30, 60), (6 << 30, 50)];
        let runs = runs.map(|(address, mib)| run_with(address, mib * MIB));
        let process = Pretended { used: (1100 * MIB).into(), ..Pretended::default() };
        Guard::new(LIMIT).look(&process, || runs.iter().map(Run::state).collect(), Instant::now());
        set_brake(false);
        assert_eq!(runs.each_ref().map(|it| it.ending().is_some()), [false, true, true]);
    }

    #[test]
    fn freed_memory_goes_back_near_the_limit_even_with_no_query() {
        let (process, mut guard) = (Pretended::default(), Guard::new(LIMIT));
        for (freed_mib, left_mib) in [(700, 700), (900, 0)] {
            process.freed.set(freed_mib * MIB);
            assert!(!guard.look(&process, Vec::new, Instant::now()));
            assert_eq!(process.freed.get(), left_mib * MIB);
        }
    }
}
