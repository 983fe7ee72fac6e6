//! Decides how many threads run a node's loops: as few as keep its requests from waiting.
//!
//! Loop `n` runs on thread `n % threads`. A request is the cheaper the more a turn holds, so a thread is added
//! only for strain that lasts, or for a queue that stands. Threads fill their cores at any load, so only a try
//! can show that fewer would do. One is made when turns are short, unless that rate has lately been too much.

use super::meter::Reading;
use std::time::Duration;

/// A thread is strained in a window if it was late for this share of it, and jammed if it had a queue for the
/// second. It must also have got the third share of a core, as more threads don't help one that is kept from running.
const LATE_SHARE: f64 = 0.5;
const JAMMED_SHARE: f64 = 0.8;
const RUNNING_SHARE: f64 = 0.8;
/// A strained window adds one to a thread's strain, a jammed one this much, and any other takes one away.
const STRAIN_OF_A_JAM: u32 = 8;
/// That is 1.5 s of strain or 200 ms of a jam, so more than a release or a checkpoint's worst moment.
const MOST_STRAIN: u32 = 60;
/// For this long after a thread has been given up, less strain brings it back.
const TRY: Duration = Duration::from_secs(2);
const MOST_STRAIN_IN_A_TRY: u32 = 20;

const WATCH: Duration = Duration::from_secs(1);
/// A try needs this many watches in a row in which the threads were late for less than this share.
const CALM_WATCHES: u32 = 2;
const CALM_SHARE: f64 = 0.1;
/// It also needs less than this share of the rate that has outgrown the smaller number of threads.
const CLEARLY_LESS: f64 = 0.85;
/// That rate doesn't count if its calls took this many times the CPU of today's, as those of a bulk load do.
const FAR_DEARER: f64 = 1.5;
/// Nor after this long. Each try that fails at about the same rate makes that four times as long.
const SHORTEST_MEMORY: Duration = Duration::from_secs(20);
const LONGEST_MEMORY: Duration = Duration::from_secs(1280);
const ABOUT_THE_SAME: f64 = 1.25;
/// In cores for each thread that would be left. So little work fits, whatever else is known.
const SURELY_FITS: f64 = 0.6;

pub struct Staffing {
    loops: usize,
    threads: usize,
    /// All that the threads have done, with the time as its span.
    total: Reading,
    /// For each thread: its strain, and `total` when that began.
    strains: Vec<(u32, Reading)>,
    /// For each number of threads: the load that was last too much for it, and until when that counts.
    outgrown: Vec<Option<(Load, Duration)>>,
    memory: Duration,
    watch_began: Reading,
    calm_watches: u32,
    /// When a thread was last given up, and under what load.
    tried: Option<(Duration, Load)>,
}

/// What the node has had in each second.
#[derive(Clone, Copy)]
struct Load {
    calls: f64,
    cores: f64,
    late_threads: f64,
}

impl Staffing {
    pub fn new(loops: usize) -> Self {
        Self {
            loops,
            threads: 1,
            total: Reading::default(),
            strains: vec![Default::default(); loops],
            outgrown: vec![None; loops + 1],
            memory: SHORTEST_MEMORY,
            watch_began: Reading::default(),
            calm_watches: 0,
            tried: None,
        }
    }

    /// Takes one thread's reading, and gives how many threads there should be.
    pub fn note(&mut self, thread: usize, reading: Reading, now: Duration) -> usize {
        self.total.span = self.total.span.max(now);
        self.total.calls += reading.calls;
        self.total.cpu_time += reading.cpu_time;
        self.total.late_time += reading.late_time;
        self.tried.take_if(|(at, _)| now >= *at + TRY);
        let share = |time: Duration| time.div_duration_f64(reading.span);
        let (strain, began) = &mut self.strains[thread];
        if *strain == 0 {
            *began = self.total;
        }
        if share(reading.late_time) < LATE_SHARE || share(reading.cpu_time) < RUNNING_SHARE {
            *strain = strain.saturating_sub(1);
        } else {
            let is_jammed = share(reading.jammed_time) >= JAMMED_SHARE;
            *strain = MOST_STRAIN.min(*strain + if is_jammed { STRAIN_OF_A_JAM } else { 1 });
        }
        if *strain >= if self.tried.is_some() { MOST_STRAIN_IN_A_TRY } else { MOST_STRAIN } {
            let began = *began;
            self.grow(thread, self.load_since(began));
        } else if self.total.span >= self.watch_began.span + WATCH {
            self.shrink(self.load_since(self.watch_began));
        }
        self.threads
    }

    fn load_since(&self, then: Reading) -> Load {
        let seconds = (self.total.span - then.span).as_secs_f64().max(f64::EPSILON);
        Load {
            calls: (self.total.calls - then.calls) as f64 / seconds,
            cores: (self.total.cpu_time - then.cpu_time).as_secs_f64() / seconds,
            late_threads: (self.total.late_time - then.late_time).as_secs_f64() / seconds,
        }
    }

    /// Only those numbers count at which the fullest thread has fewer loops than at the one before.
    fn steps(&self) -> impl DoubleEndedIterator<Item = usize> + use<> {
        let loops = self.loops;
        (1..=loops).filter(move |it| *it == 1 || loops.div_ceil(*it) < loops.div_ceil(it - 1))
    }

    fn grow(&mut self, strained: usize, mut load: Load) {
        (self.watch_began, self.calm_watches) = (self.total, 0);
        let has_one_loop = strained + self.threads >= self.loops;
        let Some(more) = self.steps().find(|it| *it > self.threads && !has_one_loop) else {
            return;
        };
        match self.tried.take().filter(|(_, tried)| load.calls < ABOUT_THE_SAME * tried.calls) {
            Some((_, tried)) => {
                load.calls = load.calls.min(tried.calls);
                self.memory = (self.memory * 4).min(LONGEST_MEMORY);
            }
            None => self.memory = SHORTEST_MEMORY,
        }
        self.outgrown[self.threads] = Some((load, self.total.span + self.memory));
        self.change_to(more);
    }

    fn shrink(&mut self, load: Load) {
        let is_calm = load.late_threads < CALM_SHARE * self.threads as f64;
        self.calm_watches = if is_calm { self.calm_watches.saturating_add(1) } else { 0 };
        self.watch_began = self.total;
        let Some(fewer) = self.steps().rfind(|it| *it < self.threads) else { return };
        let is_too_much = self.outgrown[fewer].is_some_and(|(then, until)| {
            let were_far_dearer = then.cores * load.calls > FAR_DEARER * load.cores * then.calls;
            self.total.span < until && !were_far_dearer && load.calls >= CLEARLY_LESS * then.calls
        });
        if load.cores < SURELY_FITS * fewer as f64
            || self.calm_watches >= CALM_WATCHES && !is_too_much
        {
            (self.tried, self.calm_watches) = (Some((self.total.span, load)), 0);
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

    /// A thread serves 10,000 plain calls a second at most, is late from 6,000, and is busy long before that.
    /// Each call counts as `cost` of those. Gives each number of threads in turn.
    fn run(
        it: &mut Staffing,
        (rate, cost): (f64, f64),
        cpu_share: f64,
        seconds: f64,
    ) -> Vec<usize> {
        let mut seen = vec![it.threads];
        for _ in 0..(seconds * 40.0) as u32 {
            let (now, threads) = (it.total.span + WINDOW, it.threads);
            for thread in 0..threads {
                let loops = (thread..it.loops).step_by(threads).count();
                let own = (rate * cost * loops as f64 / it.loops as f64).min(10_000.0);
                let reading = Reading {
                    span: WINDOW,
                    cpu_time: WINDOW.mul_f64((own / 2500.0).min(1.0) * cpu_share),
                    late_time: WINDOW * u32::from(own >= 6000.0),
                    jammed_time: WINDOW * u32::from(own >= 10_000.0),
                    calls: (own / cost / 40.0) as u64,
                };
                seen.push(it.note(thread, reading, now));
            }
        }
        seen.dedup();
        seen
    }

    #[test]
    fn threads_follow_lasting_delay_and_not_busy_time() {
        let it = &mut Staffing::new(8);
        assert_eq!(run(it, (5500.0, 1.0), 1.0, 10.0), [1]);
        assert_eq!(run(it, (5500.0, 1.5), 1.0, 1.2), [1], "a release adds none");
        assert_eq!(run(it, (5500.0, 1.0), 1.0, 2.0), [1]);
        assert_eq!(run(it, (20_000.0, 1.0), 1.0, 0.15), [1], "nor does a stall");
        assert_eq!(run(it, (20_000.0, 1.0), 0.4, 3.0), [1], "nor does a lack of CPU");
        assert_eq!(run(it, (8000.0, 1.0), 1.0, 15.0), [1, 2]);
        assert_eq!(run(it, (60_000.0, 1.0), 1.0, 0.7), [2, 3, 4, 8]);
        assert_eq!(run(it, (5500.0, 1.0), 1.0, 10.0), [8, 4, 3, 2, 1]);
        run(it, (60_000.0, 1.0), 1.0, 1.0);
        assert_eq!(run(it, (0.0, 1.0), 1.0, 5.5), [8, 4, 3, 2, 1]);
    }

    #[test]
    fn threads_that_dear_calls_have_added_go_again() {
        let it = &mut Staffing::new(2);
        assert_eq!(run(it, (300.0, 50.0), 1.0, 5.0), [1, 2]);
        assert_eq!(run(it, (5500.0, 1.0), 1.0, 3.5), [2, 1], "those of a bulk load");
        assert_eq!(run(it, (5500.0, 1.0), 1.0, 3.0), [1]);
        assert_eq!(run(it, (5500.0, 1.5), 1.0, 2.0), [1, 2]);
        assert_eq!(run(it, (5500.0, 1.0), 1.0, 22.0), [2, 1], "and those of a long release");
    }

    #[test]
    fn a_load_that_needs_its_threads_is_tried_ever_more_seldom() {
        let it = &mut Staffing::new(2);
        assert_eq!(run(it, (7000.0, 1.0), 1.0, 400.0), [1, 2, 1, 2, 1, 2]);
    }
}
