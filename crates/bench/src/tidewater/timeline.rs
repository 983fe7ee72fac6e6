//! What became of the requests of each second, by the edge that led their database at the start.
//!
//! Seconds are the wall clock's, so that they can be laid beside logs and other generators'. A request
//! belongs to the second in which it was sent, and is timed from then until its last try has ended.

use hdrhistogram::Histogram;
use parking_lot::Mutex;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

const SECOND: Duration = Duration::from_secs(1);

/// A stretch of a run. Its times count from the timeline's start.
pub type Span = Range<Duration>;

pub struct Sample {
    pub sent: Duration,
    pub took: Duration,
    pub db: u32,
    pub is_write: bool,
    pub failed: bool,
}

/// What one thread has sent and heard since the timeline last looked.
#[derive(Default)]
pub struct Tray {
    pub sent: Vec<Duration>,
    pub ended: Vec<Sample>,
}

pub struct Timeline {
    /// A whole second.
    start: (Instant, jiff::Timestamp),
    /// For each database, the place of its first leader among the generator's edges.
    homes: Vec<u16>,
    edges: usize,
    trays: Mutex<Vec<Arc<Mutex<Tray>>>>,
    counts: Mutex<Counts>,
}

#[derive(Default)]
struct Counts {
    seconds: Vec<Second>,
    printed: usize,
    /// For each edge's databases, whether a write was acknowledged in each millisecond.
    acknowledged: Vec<Vec<bool>>,
    /// For each database.
    longest_waits: Vec<Duration>,
}

struct Second {
    unanswered: u64,
    /// For each edge's databases.
    shares: Vec<Share>,
}

#[derive(Clone)]
struct Share {
    /// In microseconds. Failures aren't among them.
    waits: Histogram<u32>,
    longest_write: Duration,
    failed: u64,
}

/// Of some edges' databases, over a span.
pub struct Summary {
    pub p99_ms: f64,
    pub worst_second_p99_ms: f64,
    pub longest_write_ms: f64,
    /// The longest time in which no write was acknowledged.
    pub longest_pause_ms: f64,
    pub answered: u64,
    pub failed: u64,
}

impl Timeline {
    pub fn new(homes: Vec<u16>, edges: usize) -> Self {
        let now = jiff::Timestamp::now();
        let past = Duration::from_nanos(now.subsec_nanosecond() as u64);
        let counts = Counts {
            acknowledged: vec![Vec::new(); edges],
            longest_waits: vec![Duration::ZERO; homes.len()],
            ..Counts::default()
        };
        let start = (Instant::now() - past, now - past);
        Self { start, homes, edges, trays: Mutex::default(), counts: counts.into() }
    }

    pub fn now(&self) -> Duration {
        self.start.0.elapsed()
    }

    pub fn on_the_clock(&self, time: Duration) -> jiff::Timestamp {
        self.start.1 + time
    }

    /// Waits for a second to begin, so that the second before an event has none of its effects.
    pub fn next_second(&self) -> Duration {
        let next = Duration::from_secs(self.now().as_secs() + 1);
        std::thread::sleep(next.saturating_sub(self.now()));
        next
    }

    pub fn a_database_of(&self, edge: usize) -> Option<u32> {
        self.homes.iter().position(|home| usize::from(*home) == edge).map(|db| db as u32)
    }

    pub fn add_tray(&self) -> Arc<Mutex<Tray>> {
        let tray = Arc::<Mutex<Tray>>::default();
        self.trays.lock().push(tray.clone());
        tray
    }

    pub fn empty_trays(&self) {
        let counts = &mut *self.counts.lock();
        for tray in self.trays.lock().iter() {
            let Tray { sent, ended } = std::mem::take(&mut *tray.lock());
            for second in sent.iter().map(|sent| sent.as_secs() as usize) {
                let new = || Second { unanswered: 0, shares: vec![Share::default(); self.edges] };
                counts.seconds.resize_with(counts.seconds.len().max(second + 1), new);
                counts.seconds[second].unanswered += 1;
            }
            ended.iter().for_each(|it| counts.add(it, self.homes[it.db as usize].into()));
        }
    }

    /// Prints each second once all of its requests have ended.
    pub fn print_finished_seconds(&self) {
        let over = self.now().as_secs() as usize;
        self.empty_trays();
        let Counts { seconds, printed, .. } = &mut *self.counts.lock();
        while let Some(second) =
            seconds.get(*printed).filter(|it| *printed < over && it.unanswered == 0)
        {
            let (at, all) =
                (self.on_the_clock(SECOND * *printed as u32), Share::sum(&second.shares));
            let each: String =
                second.shares.iter().map(|it| format!(" {:7.1}", it.ms(0.99))).collect();
            let (answered, failed, p50, p99) =
                (all.waits.len(), all.failed, all.ms(0.5), all.ms(0.99));
            eprintln!("  {at} {answered:7} {failed:6} {p50:7.1} {p99:7.1}  {each}");
            *printed += 1;
        }
    }

    /// It covers every second that the span touches.
    pub fn summary(&self, span: Span, is_counted: impl Fn(usize) -> bool) -> Summary {
        let counts = self.counts.lock();
        let edges: Vec<_> = (0..self.edges).filter(|edge| is_counted(*edge)).collect();
        let seconds = counts.seconds.iter().take(span.end.as_secs_f64().ceil() as usize);
        let seconds = seconds.skip(span.start.as_secs() as usize);
        let of_edges = |second: &Second| Share::sum(edges.iter().map(|edge| &second.shares[*edge]));
        let seconds: Vec<_> = seconds.map(of_edges).collect();
        let all = Share::sum(&seconds);
        Summary {
            p99_ms: all.ms(0.99),
            worst_second_p99_ms: seconds.iter().map(|it| it.ms(0.99)).fold(0.0, f64::max),
            longest_write_ms: ms(all.longest_write),
            longest_pause_ms: counts.longest_pause_ms(span, &edges) as f64,
            answered: all.waits.len(),
            failed: all.failed,
        }
    }

    /// Each database's longest wait since this was last called.
    pub fn take_longest_waits(&self) -> Vec<Duration> {
        self.empty_trays();
        let none = vec![Duration::ZERO; self.homes.len()];
        std::mem::replace(&mut self.counts.lock().longest_waits, none)
    }
}

impl Counts {
    fn add(&mut self, &Sample { sent, took, db, is_write, failed }: &Sample, edge: usize) {
        let second = &mut self.seconds[sent.as_secs() as usize];
        let (share, longest) = (&mut second.shares[edge], &mut self.longest_waits[db as usize]);
        (second.unanswered, *longest) = (second.unanswered - 1, took.max(*longest));
        if failed {
            return share.failed += 1;
        }
        share.waits += took.as_micros() as u64;
        if is_write {
            let (marks, at) = (&mut self.acknowledged[edge], (sent + took).as_millis() as usize);
            marks.resize(marks.len().max(at + 1), false);
            (marks[at], share.longest_write) = (true, took.max(share.longest_write));
        }
    }

    /// The time after the run's last write is no pause.
    fn longest_pause_ms(&self, span: Span, edges: &[usize]) -> usize {
        let last = self.acknowledged.iter().map(Vec::len).max().unwrap_or(0);
        let (mut longest, mut pause) = (0, 0);
        for at in span.start.as_millis() as usize..span.end.as_millis().min(last as u128) as usize {
            let has_write =
                edges.iter().any(|edge| self.acknowledged[*edge].get(at) == Some(&true));
            longest = longest.max(pause + 1);
            pause = if has_write { 0 } else { pause + 1 };
        }
        longest
    }
}

impl Default for Share {
    fn default() -> Self {
        let waits = Histogram::new(2).expect("a valid precision");
        Self { waits, longest_write: Duration::ZERO, failed: 0 }
    }
}

impl Share {
    fn sum<'a>(shares: impl IntoIterator<Item = &'a Self>) -> Self {
        shares.into_iter().fold(Self::default(), |sum, share| Self {
            waits: sum.waits + &share.waits,
            longest_write: sum.longest_write.max(share.longest_write),
            failed: sum.failed + share.failed,
        })
    }

    fn ms(&self, quantile: f64) -> f64 {
        self.waits.value_at_quantile(quantile) as f64 / 1000.0
    }
}

pub fn ms(time: Duration) -> f64 {
    time.as_micros() as f64 / 1000.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_edges_pause_shows_in_its_own_figures_and_not_in_the_others() {
        let (timeline, ms) = (Timeline::new(vec![0, 1], 2), Duration::from_millis);
        let tray = timeline.add_tray();
        for (at, db) in (0..3000).step_by(10).flat_map(|at| [(at, 0), (at, 1)]) {
            let took = if db == 1 && (1000..1400).contains(&at) { 1401 - at } else { 1 };
            let (sent, took, failed) = (ms(at), ms(took), db == 1 && at == 1390);
            tray.lock().sent.push(sent);
            tray.lock().ended.push(Sample { sent, took, db, is_write: true, failed });
        }
        timeline.empty_trays();
        let [others, own] =
            [0, 1].map(|edge| timeline.summary(ms(1000)..ms(9000), |it| it == edge));
        assert_eq!((own.longest_pause_ms, own.longest_write_ms, own.failed), (402.0, 401.0, 1));
        assert!((400.0..405.0).contains(&own.worst_second_p99_ms));
        assert_eq!((others.longest_pause_ms, others.failed), (10.0, 0));
        assert!(others.worst_second_p99_ms < 1.1);
        assert!(timeline.summary(ms(0)..ms(1000), |_| true).worst_second_p99_ms < 1.1);
    }
}
