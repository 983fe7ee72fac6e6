//! Decides how many threads run a node's loops: as few as keep its requests from waiting.
//!
//! Loop `n` runs on thread `n % threads`. A request is the cheaper the more a turn holds, so a thread is added
//! only for slow answers that last, or for a queue that stands. Threads fill their cores at any load, so only a
//! try can show that fewer would do. One is made when all is calm, unless that rate has lately been too much.

use super::meter::Reading;
use std::time::Duration;

/// A thread is jammed in a window if it had a queue for this share of it.
const JAMMED_SHARE: f64 = 0.8;
/// A jammed window adds this much to a thread's jam, and any other takes one away.
const WEIGHT_OF_A_JAM: u32 = 4;
/// It adds only one if the thread got less than this share of a core, since more threads may get no more.
const RUNNING_SHARE: f64 = 0.8;
/// That is 400 ms of a jam, so more than a release or a checkpoint's worst moment makes.
const MOST_JAM: u32 = 64;

const WATCH: Duration = Duration::from_secs(1);
/// A running thread is strained in a watch if it was late for this share of it, and the second share of its
/// answers were slow. Writes are the slowest calls and few, so that is about where their p99 is slow.
const LATE_SHARE: f64 = 0.5;
const SLOW_SHARE: f64 = 1.0 / 300.0;
/// A strained watch adds one to a thread's strain, and any other takes one away. A release makes two or three.
const MOST_STRAIN: u32 = 5;
/// For this long after a thread has been given up, half of either limit brings it back.
const TRY: Duration = Duration::from_secs(8);

/// A try needs this many watches in a row in which threads were late for less than this share, or the third share
/// of their answers were slow at most.
const CALM_WATCHES: u32 = 2;
const CALM_SHARE: f64 = 0.1;
const CALM_SLOW_SHARE: f64 = SLOW_SHARE / 4.0;
/// It also needs less than this share of the rate that has outgrown the smaller number of threads.
const CLEARLY_LESS: f64 = 0.85;
/// That rate doesn't count if its calls took this many times the CPU of today's, as those of a bulk load do.
const FAR_DEARER: f64 = 1.5;
/// Nor after this long. Each try that fails at about the same rate makes that four times as long.
const SHORTEST_MEMORY: Duration = Duration::from_secs(5);
const LONGEST_MEMORY: Duration = Duration::from_secs(1280);
const ABOUT_THE_SAME: f64 = 1.25;
/// In cores for each thread that would be left. So little work fits, unless the threads are kept from running.
const SURELY_FITS: f64 = 0.6;

pub struct Staffing {
    loops: usize,
    threads: usize,
    /// All that the threads have done, with the time as its span.
    total: Reading,
    strains: Vec<Strain>,
    /// For each number of threads: the load that was last too much for it, and until when that counts.
    outgrown: Vec<Option<(Load, Duration)>>,
    memory: Duration,
    watch_began: Reading,
    calm_watches: u32,
    /// When a thread was last given up, and under what load.
    tried: Option<(Duration, Load)>,
}

/// One thread's.
#[derive(Clone, Copy, Default)]
struct Strain {
    jam: u32,
    /// The node's total when that began.
    jam_began: Reading,
    strained_watches: u32,
    /// What it has done in this watch.
    watched: Reading,
}

impl Strain {
    fn note_window(&mut self, window: Reading, total: Reading) {
        self.watched += window;
        if self.jam == 0 {
            self.jam_began = total;
        }
        let share = |time: Duration| time.div_duration_f64(window.span);
        self.jam = match (share(window.jammed_time), share(window.cpu_time)) {
            (JAMMED_SHARE.., RUNNING_SHARE..) => MOST_JAM.min(self.jam + WEIGHT_OF_A_JAM),
            (JAMMED_SHARE.., _) => MOST_JAM.min(self.jam + 1),
            _ => self.jam.saturating_sub(1),
        };
    }

    fn end_watch(&mut self) {
        let watched = std::mem::take(&mut self.watched);
        let share = |time: Duration| time.div_duration_f64(watched.span);
        let is_strained = share(watched.late_time) >= LATE_SHARE
            && share(watched.cpu_time) >= RUNNING_SHARE
            && watched.slow_answers as f64 > SLOW_SHARE * watched.calls as f64;
        self.strained_watches = match is_strained {
            true => MOST_STRAIN.min(self.strained_watches + 1),
            false => self.strained_watches.saturating_sub(1),
        };
    }
}

/// What the node has had in each second.
#[derive(Clone, Copy)]
struct Load {
    calls: f64,
    cores: f64,
    late_threads: f64,
    jammed_threads: f64,
    slow_answers: f64,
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
        self.total += Reading { span: now.saturating_sub(self.total.span), ..reading };
        self.tried.take_if(|(at, _)| now >= *at + TRY);
        let haste = if self.tried.is_some() { 2 } else { 1 };
        self.strains[thread].note_window(reading, self.total);
        let Strain { jam, jam_began, .. } = self.strains[thread];
        if jam * haste >= MOST_JAM && self.grow(thread, self.load_since(jam_began)) {
            return self.threads;
        }
        if self.total.span >= self.watch_began.span + WATCH {
            let load = self.load_since(self.watch_began);
            self.watch_began = self.total;
            self.strains.iter_mut().for_each(Strain::end_watch);
            // The first threads have the most loops.
            match self.strains.iter().position(|it| it.strained_watches * haste >= MOST_STRAIN) {
                Some(strained) => _ = self.grow(strained, load),
                None => self.shrink(load),
            }
        }
        self.threads
    }

    fn load_since(&self, then: Reading) -> Load {
        let seconds = (self.total.span - then.span).as_secs_f64().max(f64::EPSILON);
        Load {
            calls: (self.total.calls - then.calls) as f64 / seconds,
            cores: (self.total.cpu_time - then.cpu_time).as_secs_f64() / seconds,
            late_threads: (self.total.late_time - then.late_time).as_secs_f64() / seconds,
            jammed_threads: (self.total.jammed_time - then.jammed_time).as_secs_f64() / seconds,
            slow_answers: (self.total.slow_answers - then.slow_answers) as f64 / seconds,
        }
    }

    /// Only those numbers count at which the fullest thread has fewer loops than at the one before.
    fn steps(&self) -> impl DoubleEndedIterator<Item = usize> + use<> {
        let loops = self.loops;
        (1..=loops).filter(move |it| *it == 1 || loops.div_ceil(*it) < loops.div_ceil(it - 1))
    }

    /// Returns whether there was a thread that would help.
    fn grow(&mut self, strained: usize, mut load: Load) -> bool {
        self.calm_watches = 0;
        let has_one_loop = strained + self.threads >= self.loops;
        let Some(more) = self.steps().find(|it| *it > self.threads && !has_one_loop) else {
            return false;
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
        true
    }

    fn shrink(&mut self, load: Load) {
        let is_jammed = load.jammed_threads >= CALM_SHARE;
        let is_calm = load.late_threads < CALM_SHARE * self.threads as f64
            || load.slow_answers <= CALM_SLOW_SHARE * load.calls && !is_jammed;
        self.calm_watches = if is_calm { self.calm_watches.saturating_add(1) } else { 0 };
        let Some(fewer) = self.steps().rfind(|it| *it < self.threads) else { return };
        let is_too_much = self.outgrown[fewer].is_some_and(|(then, until)| {
            let were_far_dearer = then.cores * load.calls > FAR_DEARER * load.cores * then.calls;
            self.total.span < until && !were_far_dearer && load.calls >= CLEARLY_LESS * then.calls
        });
        if load.cores < SURELY_FITS * fewer as f64 && !is_jammed
            || self.calm_watches >= CALM_WATCHES && !is_too_much
        {
            (self.tried, self.calm_watches) = (Some((self.total.span, load)), 0);
            self.change_to(fewer);
        }
    }

    fn change_to(&mut self, threads: usize) {
        (self.threads, self.watch_began) = (threads, self.total);
        self.strains.fill(Default::default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = Duration::from_millis(25);

    /// A thread serves 10,000 plain calls a second at most, has slow answers from 6,000 and long turns from
    /// 3,000, and is busy before that. Each call counts as `cost` of those. Gives each number of threads in turn.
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
                    late_time: WINDOW * u32::from(own >= 3000.0),
                    slow_answers: u64::from(own >= 6000.0) * 3,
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
    fn threads_follow_lasting_delay_and_neither_busy_time_nor_long_turns() {
        let it = &mut Staffing::new(8);
        assert_eq!(run(it, (5500.0, 1.0), 1.0, 30.0), [1]);
        assert_eq!(run(it, (5500.0, 1.5), 1.0, 3.0), [1], "a release adds none");
        assert_eq!(run(it, (5500.0, 1.0), 1.0, 5.0), [1]);
        assert_eq!(run(it, (20_000.0, 1.0), 1.0, 0.3), [1], "nor does a burst");
        assert_eq!(run(it, (8000.0, 1.0), 0.2, 10.0), [1], "nor does a lack of CPU with no queue");
        assert_eq!(run(it, (8000.0, 1.0), 1.0, 8.0), [1, 2]);
        assert_eq!(run(it, (60_000.0, 1.0), 1.0, 1.3), [2, 3, 4, 8]);
        assert_eq!(run(it, (5500.0, 1.0), 1.0, 10.0), [8, 4, 3, 2, 1]);
        run(it, (60_000.0, 1.0), 1.0, 2.0);
        assert_eq!(run(it, (0.0, 1.0), 1.0, 5.5), [8, 4, 3, 2, 1]);
    }

    #[test]
    fn a_queue_gets_threads_and_keeps_them_on_cores_that_are_half_stolen() {
        let it = &mut Staffing::new(3);
        assert_eq!(run(it, (40_000.0, 1.0), 0.5, 4.0), [1, 2, 3]);
        assert_eq!(run(it, (40_000.0, 1.0), 0.3, 60.0), [3]);
    }

    #[test]
    fn a_standing_queue_gets_threads_however_little_of_a_core_each_has() {
        let it = &mut Staffing::new(3);
        assert_eq!(run(it, (40_000.0, 1.0), 0.1, 1.0), [1]);
        assert_eq!(run(it, (40_000.0, 1.0), 0.1, 60.0), [1, 2, 3]);
    }

    #[test]
    fn threads_that_dear_calls_have_added_go_again() {
        let it = &mut Staffing::new(2);
        assert_eq!(run(it, (300.0, 50.0), 1.0, 5.0), [1, 2]);
        assert_eq!(run(it, (5500.0, 1.0), 1.0, 3.5), [2, 1], "those of a bulk load");
        assert_eq!(run(it, (5500.0, 1.0), 1.0, 10.0), [1]);
        assert_eq!(run(it, (5500.0, 1.5), 1.0, 6.0), [1, 2]);
        assert_eq!(run(it, (5500.0, 1.0), 1.0, 6.0), [2, 1], "and those of a long release");
    }

    #[test]
    fn a_load_that_needs_its_threads_is_tried_ever_more_seldom() {
        let it = &mut Staffing::new(2);
        assert_eq!(run(it, (7000.0, 1.0), 1.0, 150.0), [1, 2, 1, 2, 1, 2, 1, 2]);
        assert_eq!(run(it, (7000.0, 1.0), 1.0, 1000.0), [2, 1, 2]);
    }
}
