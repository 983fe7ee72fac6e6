//! Decides how long requests gather, how many threads are awake, and which gives work to which. It
//! does no I/O.
//!
//! Nothing waits while the threads have time to spare. A full thread is relieved by a longer beat,
//! which costs clients time, or by another thread, which costs a core. So beats stay short until half
//! the cores are taken, and the longest is kept for when all are. Clients that wait for each reply
//! need no rule of their own: a beat that holds them back leaves the thread idle, and so is shortened.

use crate::pace::{LONGEST_BEAT, SHORTEST_BEAT};
use std::time::Duration;

/// Past this load, waits grow quickly.
pub const FULL: f32 = 0.92;
/// The second thread adds the most to a request's cost, so the first is filled further. It also has
/// no neighbour that may be fuller than the mean.
const FULL_ALONE: f32 = 0.97;
/// Enough wake to bring the mean down to this. One goes to sleep if the rest would stay under it.
const COMFORTABLE: f32 = 0.85;
/// A thread with less load can afford beats that are half as long.
const ROOMY: f32 = 0.8;
/// The load that the longest beat hides. Counting it in brings that beat at two thirds of what a thread
/// can take, and not only once its queues are growing.
const SAVED_BY_BEATS: f32 = 0.24;
/// What a further thread spends on its own waking and sending. That is saved when it sleeps.
const OVERHEAD: f32 = 0.3;
/// A beat this short costs a request about as much time as crossing to another thread would.
const HARMLESS_BEAT: Duration = Duration::from_micros(500);
/// Between threads a request waits for a batch at each crossing, so a longer beat costs it several
/// times the difference.
const LONGEST_BEAT_BESIDE_IDLE_CORES: Duration = Duration::from_millis(1);
/// How many measurements in a row must say that a thread can sleep.
const CALM_WINDOWS: u32 = 20;
/// How many must say that one thread is full and can give nothing to the others.
const STUCK_WINDOWS: u32 = 4;
/// Loads that are closer than this are left alone.
const TOLERANCE: f32 = 0.1;

/// What one thread did in the last window.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    /// The share that it used of the time that it could have used.
    pub load: f32,
    /// It was full, but its load is lower as it had to wait for a core or a lock.
    pub is_starved: bool,
    /// How many clients' connections were active on it.
    pub connections: u32,
}

pub struct Planner {
    most_threads: usize,
    beat: Duration,
    /// The total load and the highest, each smoothed over a few measurements.
    total: f32,
    highest: f32,
    calm_windows: u32,
    stuck_windows: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Plan {
    pub awake: usize,
    pub beat: Duration,
}

/// One thread should give some of its connections to another.
#[derive(Debug, PartialEq)]
pub struct Transfer {
    pub from: usize,
    pub to: usize,
    pub connections: u32,
}

impl Planner {
    pub fn new(most_threads: usize) -> Self {
        let (beat, total, highest, calm_windows, stuck_windows) = Default::default();
        Self { most_threads, beat, total, highest, calm_windows, stuck_windows }
    }

    /// Takes the work of each awake thread.
    pub fn plan(&mut self, threads: &[Work]) -> Plan {
        self.measure(threads);
        let (awake, longer) = (threads.len(), (self.beat * 2).max(SHORTEST_BEAT));
        let pressure = self.highest + SAVED_BY_BEATS * self.beat.div_duration_f32(LONGEST_BEAT);
        let is_too_long = self.beat > self.longest_beat(awake).max(LONGEST_BEAT_BESIDE_IDLE_CORES);
        if threads.iter().all(|it| it.is_starved) {
            // No core is spare, so only batching can help.
            self.beat = longer.min(LONGEST_BEAT);
        } else if pressure > FULL && longer <= self.longest_beat(awake) {
            self.beat = longer;
            return Plan { awake, beat: self.beat };
        } else if is_too_long || pressure < ROOMY && !self.frees_a_thread(awake) {
            self.beat = Some(self.beat / 2).filter(|it| *it >= SHORTEST_BEAT).unwrap_or_default();
        }
        Plan { awake: self.threads_needed(threads).min(self.most_threads), beat: self.beat }
    }

    /// Those that it turns out not to need go back to sleep as usual.
    pub fn plan_for_surge(&mut self, awake: usize) -> Plan {
        self.calm_windows = 0;
        let wanted = (2 * awake).max(self.most_threads.div_ceil(2));
        Plan { awake: wanted.min(self.most_threads), beat: self.beat }
    }

    fn measure(&mut self, threads: &[Work]) {
        let order = idlest_first(threads);
        let (idlest, busiest) = (threads[order[0]], threads[order[order.len() - 1]]);
        self.total += (threads.iter().map(|it| it.load).sum::<f32>() - self.total) / 2.0;
        self.highest += (busiest.load - self.highest) / 2.0;
        // A few large connections can fill one thread while the mean says that there is room.
        let is_stuck = busiest.load > FULL_ALONE
            && surplus(busiest, idlest) == 0
            && surplus(busiest, Work::default()) > 0;
        self.stuck_windows = if is_stuck { self.stuck_windows + 1 } else { 0 };
    }

    fn longest_beat(&self, awake: usize) -> Duration {
        if 2 * awake < self.most_threads {
            HARMLESS_BEAT
        } else if (2..self.most_threads).contains(&awake) {
            LONGEST_BEAT_BESIDE_IDLE_CORES
        } else {
            LONGEST_BEAT
        }
    }

    /// With a shorter beat the threads would fill their time with waking, and none could sleep.
    fn frees_a_thread(&self, awake: usize) -> bool {
        self.calm_windows > 0 && self.beat <= self.longest_beat(awake - 1)
    }

    fn threads_needed(&mut self, threads: &[Work]) -> usize {
        let awake = threads.len();
        let connections: usize = threads.iter().map(|it| it.connections as usize).sum();
        let suffices = |&fewer: &usize| {
            let largest_share = match connections >= awake {
                true => connections.div_ceil(fewer) as f32 / connections as f32,
                false => 1.0 / fewer as f32,
            };
            (self.total - OVERHEAD * (awake - fewer) as f32) * largest_share <= COMFORTABLE
        };
        let fewer = (awake.div_ceil(2)..awake).find(suffices).filter(|_| self.stuck_windows == 0);
        self.calm_windows = fewer.map_or(0, |_| self.calm_windows + 1);
        let full = if awake == 1 { FULL_ALONE } else { FULL * awake as f32 };
        match fewer {
            Some(fewer) if self.calm_windows >= CALM_WINDOWS => {
                self.calm_windows = 0;
                self.total -= OVERHEAD * (awake - fewer) as f32;
                fewer
            }
            _ if self.total > full => (self.total / COMFORTABLE).ceil() as usize,
            _ => awake + usize::from(self.stuck_windows >= STUCK_WINDOWS),
        }
    }
}

/// Pairs the busiest with the idlest.
pub fn transfers(threads: &[Work]) -> Vec<Transfer> {
    let order = idlest_first(threads);
    let pairs = order.iter().rev().zip(&order).take(threads.len() / 2);
    let transfer = |(&from, &to): (&usize, &usize)| Transfer {
        from,
        to,
        connections: surplus(threads[from], threads[to]),
    };
    pairs.map(transfer).filter(|it| it.connections > 0).collect()
}

/// How many connections one thread should give another. It is fewer than would level them, since
/// those that move are those that send most, and none if the two would only change places.
fn surplus(giver: Work, taker: Work) -> u32 {
    let (gap, each) = (giver.load - taker.load, giver.load / giver.connections as f32);
    let helps = giver.connections > 1 && gap > each + TOLERANCE;
    if helps { (gap / each / 5.0).ceil() as u32 } else { 0 }
}

fn idlest_first(threads: &[Work]) -> Vec<usize> {
    let mut order: Vec<_> = (0..threads.len()).collect();
    order.sort_by(|a, b| threads[*a].load.total_cmp(&threads[*b].load));
    order
}

#[cfg(test)]
mod tests {
    use super::*;

    const AT_ONCE: Plan = Plan { awake: 1, beat: Duration::ZERO };

    struct Edge(Planner, Plan);

    /// As measured: without a beat, waking takes three quarters of the time that the work leaves,
    /// but at most one and a half times as long as the work.
    fn load(work: f32, beat: Duration) -> f32 {
        let waking = 0.75 * (1.0 - beat.div_duration_f32(LONGEST_BEAT));
        (work + (1.0 - work).min(2.0 * work) * waking).min(1.0)
    }

    fn working(load: f32, connections: u32) -> Work {
        Work { load, is_starved: false, connections }
    }

    impl Edge {
        fn with_cores(cores: usize) -> Self {
            Self(Planner::new(cores), AT_ONCE)
        }

        fn follow(&mut self, windows: usize, work: impl Fn(Plan) -> Vec<Work>) -> Vec<Plan> {
            let step = |_| {
                self.1 = self.0.plan(&work(self.1));
                self.1
            };
            (0..windows).map(step).collect()
        }

        /// The plan after some windows of this many threads' worth of work, which spreads evenly.
        fn after(&mut self, windows: usize, offered: f32) -> Plan {
            let work = |Plan { awake, beat }| {
                let each = (offered + OVERHEAD * (awake - 1) as f32) / awake as f32;
                vec![working(load(each, beat), 100); awake]
            };
            self.follow(windows, work)[windows - 1]
        }

        fn settled(&mut self, offered: f32) -> Plan {
            let plan = self.after(100, offered);
            (0..100).for_each(|_| assert_eq!(self.after(1, offered), plan, "at {offered}"));
            plan
        }
    }

    #[test]
    fn the_beat_grows_with_the_load_and_shrinks_again() {
        let mut edge = Edge::with_cores(1);
        assert_eq!(edge.settled(0.5), AT_ONCE);
        assert_eq!(edge.settled(0.75).beat, LONGEST_BEAT);
        assert!(edge.settled(0.5).beat < LONGEST_BEAT);
        assert_eq!(edge.settled(0.1), AT_ONCE);
    }

    #[test]
    fn spare_cores_are_used_before_requests_wait_long() {
        let mut edge = Edge::with_cores(8);
        let light = edge.settled(1.0);
        assert!(light.awake == 2 && light.beat <= HARMLESS_BEAT, "{light:?}");
        let surge = edge.after(20, 4.0);
        assert!((6..=7).contains(&surge.awake) && surge.beat == LONGEST_BEAT / 2, "{surge:?}");
        assert_eq!(edge.settled(4.0), surge);
        assert_eq!(edge.settled(5.5), Plan { awake: 8, beat: LONGEST_BEAT });
    }

    #[test]
    fn the_longest_beat_ends_with_the_surge_that_took_every_thread() {
        let (mut edge, usual) = (Edge::with_cores(3), Plan { awake: 2, beat: LONGEST_BEAT / 2 });
        assert_eq!(edge.settled(1.1), usual);
        assert_eq!(edge.settled(2.2), Plan { awake: 3, beat: LONGEST_BEAT });
        assert_eq!(edge.settled(1.1), usual);
    }

    #[test]
    fn the_last_core_is_taken_only_when_the_others_are_nearly_full() {
        let mut edge = Edge::with_cores(2);
        assert_eq!(edge.settled(0.95), Plan { awake: 1, beat: LONGEST_BEAT });
        assert_eq!(edge.after(2, 1.0).awake, 2);
        assert_eq!(edge.settled(1.5), Plan { awake: 2, beat: LONGEST_BEAT });
    }

    #[test]
    fn clients_that_wait_for_each_reply_never_get_a_long_beat() {
        let work = |plan: Plan| {
            let round = Duration::from_micros(200);
            vec![working(round.div_duration_f32(plan.beat.max(round)), 8)]
        };
        let plans = Edge::with_cores(1).follow(200, work);
        assert!(plans.iter().all(|plan| plan.beat <= HARMLESS_BEAT), "{plans:?}");
    }

    #[test]
    fn a_thread_that_is_short_of_a_core_gets_a_beat_and_no_neighbour() {
        let work = |_| vec![Work { load: 0.6, is_starved: true, connections: 100 }];
        assert_eq!(Edge::with_cores(8).follow(9, work)[8], Plan { awake: 1, beat: LONGEST_BEAT });
    }

    #[test]
    fn threads_sleep_again_but_not_for_a_short_lull() {
        let mut edge = Edge::with_cores(8);
        let busy = edge.settled(3.0).awake;
        assert_eq!(edge.after(10, 0.1).awake, busy);
        assert_eq!(edge.after(100, 0.1), AT_ONCE);
    }

    #[test]
    fn a_thread_that_a_spike_woke_goes_back_to_sleep() {
        for usual in [0.5, 0.83] {
            let mut edge = Edge::with_cores(2);
            assert_eq!(edge.after(10, 1.0).awake, 2);
            assert_eq!(edge.after(30, usual).awake, 1, "at {usual}");
        }
    }

    #[test]
    fn threads_that_wake_for_a_surge_wait_for_it_and_then_sleep_again() {
        let mut edge = Edge::with_cores(8);
        edge.1 = edge.0.plan_for_surge(1);
        assert_eq!(edge.after(10, 0.1).awake, 4);
        assert_eq!(edge.after(100, 0.1), AT_ONCE);
    }

    #[test]
    fn a_few_large_connections_spread_until_no_thread_is_full_and_then_stay() {
        let (mut planner, mut counts, mut moves) = (Planner::new(8), vec![8], Vec::new());
        for _ in 0..200 {
            let work =
                |&connections: &u32| working((0.35 * connections as f32).min(1.0), connections);
            let awake = planner.plan(&Vec::from_iter(counts.iter().map(work))).awake;
            let homeless: u32 = counts.iter().skip(awake).sum();
            counts.resize(awake, 0);
            counts[0] += homeless;
            let made = transfers(&Vec::from_iter(counts.iter().map(work)));
            for &Transfer { from, to, connections } in &made {
                (counts[from], counts[to]) = (counts[from] - connections, counts[to] + connections);
            }
            moves.push(made.len() + homeless as usize);
        }
        assert_eq!((counts, &moves[40..]), (vec![2; 4], &[0; 160][..]));
    }

    #[test]
    fn the_busiest_gives_to_the_idlest() {
        let many = |load| working(load, 64);
        let made = transfers(&[0.7, 0.0, 1.0, 0.65].map(many));
        assert_eq!(made, [Transfer { from: 2, to: 1, connections: 13 }]);
        assert_eq!(transfers(&[many(0.9)]), []);
        assert_eq!(transfers(&[working(1.0, 1), Work::default()]), []);
    }
}
