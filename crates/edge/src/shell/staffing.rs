//! Decides how many threads run a node's loops: as few as keep its requests from waiting.
//!
//! Loop `n` runs on thread `n % threads`. A request is the cheaper the more a turn holds, so a thread is added
//! only when one has kept its work waiting for a while. It is given up once the load is well below that.

use super::meter::Reading;
use std::time::Duration;

/// A thread is strained in a window if it was late for this share of it. It must also have got the second
/// share of a core, since more threads don't help a process that is kept from running.
const LATE_SHARE: f64 = 0.5;
const RUNNING_SHARE: f64 = 0.7;
/// Fewer in a row than this may be a stall, and the work that has piled up behind it.
const STRAINED_WINDOWS: u32 = 4;
/// Fewer threads are tried below this share of the rate that has outgrown them.
const CLEARLY_LESS: f64 = 0.7;
/// That rate may have been of dearer requests, as on cold caches, so it counts only for this long.
const MEMORY: Duration = Duration::from_secs(60);
/// In cores for each thread that would be left. Work below the first surely fits, and above the second
/// hardly does. In between, larger turns may well make it cheap enough.
const SURELY_FITS: f64 = 0.6;
const MAY_FIT: f64 = 1.3;
/// How long the load is watched before a thread is given up. It doubles each time that proves wrong.
const SHORTEST_WATCH: Duration = Duration::from_secs(1);
const LONGEST_WATCH: Duration = Duration::from_secs(64);
const PROVES_WRONG_WITHIN: Duration = Duration::from_secs(10);

pub struct Staffing {
    loops: usize,
    threads: usize,
    /// All that the threads have done, with the time as its span.
    total: Reading,
    /// For each thread: how many of its last windows were strained, and `total` after the first of those.
    strains: Vec<(u32, Reading)>,
    /// For each number of threads: the calls a second that were last too many for it, and when.
    outgrown: Vec<Option<(f64, Duration)>>,
    watch_began: Reading,
    watch: Duration,
    shrunk_at: Option<Duration>,
}

impl Staffing {
    pub fn new(loops: usize) -> Self {
        Self {
            loops,
            threads: 1,
            total: Reading::default(),
            strains: vec![Default::default(); loops],
            outgrown: vec![None; loops + 1],
            watch_began: Reading::default(),
            watch: SHORTEST_WATCH,
            shrunk_at: None,
        }
    }

    /// Takes one thread's reading, and gives how many threads there should be.
    pub fn note(&mut self, thread: usize, reading: Reading, now: Duration) -> usize {
        self.total.span = self.total.span.max(now);
        self.total.calls += reading.calls;
        self.total.cpu_time += reading.cpu_time;
        let share = |time: Duration| time.div_duration_f64(reading.span);
        let is_strained =
            share(reading.late_time) >= LATE_SHARE && share(reading.cpu_time) >= RUNNING_SHARE;
        let (windows, began) = &mut self.strains[thread];
        *windows = if is_strained { windows.saturating_add(1) } else { 0 };
        if *windows == 1 {
            *began = self.total;
        }
        if *windows >= STRAINED_WINDOWS {
            let began = *began;
            self.grow(thread, began);
        } else if self.total.span >= self.watch_began.span + self.watch {
            self.shrink();
        }
        self.threads
    }

    /// The calls a second and the cores that the node has had since then.
    fn load_since(&self, then: Reading) -> (f64, f64) {
        let seconds = (self.total.span - then.span).as_secs_f64().max(f64::EPSILON);
        let cpu_time = self.total.cpu_time - then.cpu_time;
        ((self.total.calls - then.calls) as f64 / seconds, cpu_time.as_secs_f64() / seconds)
    }

    /// Only those numbers count at which the fullest thread has fewer loops than at the one before.
    fn steps(&self) -> impl DoubleEndedIterator<Item = usize> + use<> {
        let loops = self.loops;
        (1..=loops).filter(move |it| *it == 1 || loops.div_ceil(*it) < loops.div_ceil(it - 1))
    }

    fn grow(&mut self, strained: usize, since: Reading) {
        let now = self.total.span;
        self.watch_began = self.total;
        let has_one_loop = strained + self.threads >= self.loops;
        let Some(more) = self.steps().find(|it| *it > self.threads && !has_one_loop) else {
            return;
        };
        self.outgrown[self.threads] = Some((self.load_since(since).0, now));
        self.watch = match self.shrunk_at.take() {
            Some(at) if now < at + PROVES_WRONG_WITHIN => (self.watch * 2).min(LONGEST_WATCH),
            Some(_) => SHORTEST_WATCH,
            None => self.watch,
        };
        self.change_to(more);
    }

    fn shrink(&mut self) {
        let (now, (calls, cores)) = (self.total.span, self.load_since(self.watch_began));
        self.watch_began = self.total;
        let Some(fewer) = self.steps().rfind(|it| *it < self.threads) else { return };
        let outgrown = self.outgrown[fewer].filter(|(_, at)| now < *at + MEMORY);
        let is_less = outgrown.is_none_or(|(too_many, _)| calls < CLEARLY_LESS * too_many);
        if cores < fewer as f64 * if is_less { MAY_FIT } else { SURELY_FITS } {
            self.shrunk_at = Some(now);
            self.change_to(fewer);
        }
    }

    fn change_to(&mut self, threads: usize) {
        self.threads = threads;
        self.strains.fill(Default::default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = Duration::from_millis(25);

    /// A thread serves 10,000 calls a second at most, is late from 8,500, and is busy long before that.
    /// Gives each number of threads in turn.
    fn run(staffing: &mut Staffing, rate: f64, cpu_share: f64, seconds: f64) -> Vec<usize> {
        let mut seen = vec![staffing.threads];
        for _ in 0..(seconds * 40.0) as u32 {
            let (now, threads) = (staffing.total.span + WINDOW, staffing.threads);
            for thread in 0..threads {
                let loops = (thread..staffing.loops).step_by(threads).count();
                let own = (rate * loops as f64 / staffing.loops as f64).min(10_000.0);
                let reading = Reading {
                    span: WINDOW,
                    cpu_time: WINDOW.mul_f64((own / 5000.0).min(1.0) * cpu_share),
                    late_time: if own >= 8500.0 { WINDOW } else { Duration::ZERO },
                    calls: (own / 40.0) as u64,
                };
                seen.push(staffing.note(thread, reading, now));
            }
        }
        seen.dedup();
        seen
    }

    #[test]
    fn threads_follow_delay_and_not_busy_time() {
        let mut staffing = Staffing::new(8);
        assert_eq!(run(&mut staffing, 8000.0, 1.0, 10.0), [1]);
        assert_eq!(run(&mut staffing, 20_000.0, 1.0, 0.075), [1], "a stall adds none");
        assert_eq!(run(&mut staffing, 20_000.0, 0.4, 1.0), [1], "nor does a lack of CPU");
        assert_eq!(run(&mut staffing, 20_000.0, 1.0, 200.0), [1, 2, 3]);
        assert_eq!(run(&mut staffing, 60_000.0, 1.0, 1.0), [3, 4, 8]);
        assert_eq!(run(&mut staffing, 4000.0, 1.0, 6.0), [8, 4, 3, 2, 1]);
    }

    #[test]
    fn a_load_at_the_edge_keeps_its_threads() {
        let mut staffing = Staffing::new(2);
        assert_eq!(run(&mut staffing, 9000.0, 1.0, 300.0), [1, 2]);
    }
}
