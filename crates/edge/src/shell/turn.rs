//! A serving thread: it has some of the node's loops, and runs whatever has arrived for them to its end.
//!
//! Each turn reads all that has come, gives each loop that needs it one burst, and sends what they give
//! back. So loops on one thread share one sleep, one packet to each peer and each client, one sync and one
//! call for reads of the device. Nothing here waits, but for the sleep between turns.

use super::crew::Crew;
use super::effort::Effort;
use super::inputs::Input;
use super::jobs::Jobs;
use super::mailroom::Mailroom;
use super::meter::Meter;
use super::one_loop::Loop;
use super::reads::Reads;
use super::shipping::Shipping;
use super::{Facts, STALL};
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::Timestamp;
use tidewater_net::{Lane, Net, boot_clock};
use tidewater_reactor::{Mailbox, Owner, Poller};
use tidewater_replication::{Now, Writing};
use tidewater_threads::STACK_BYTES;

/// A thread that has no loop sleeps for this long at a time.
const LONGEST_SLEEP: Duration = Duration::from_secs(3600);

/// What a thread's loops use of it, and of the node.
pub struct Outside {
    /// The zero of the cores' steady clock.
    pub started: Instant,
    pub net: Net,
    pub lane: Lane,
    pub poller: Poller,
    pub mailroom: Mailroom,
    pub reads: Reads,
    pub jobs: Jobs,
    pub shipping: Shipping,
    pub facts: Facts,
    /// The log's next frame, until its thread is told of it.
    pub writing: Option<Writing>,
}

/// The clocks of one turn. They are read after its calls, so that no commit time is before its request.
pub struct Time {
    pub now: Now,
    pub boot_clock_ahead_by: Duration,
}

pub struct Server {
    /// Its place among the node's serving threads.
    place: usize,
    crew: Arc<Crew>,
    arrivals: Mailbox<Loop>,
    /// In the order of their ids.
    loops: Vec<Loop>,
    outside: Outside,
    effort: Effort,
    meter: Meter,
}

impl Server {
    /// Starts its thread, which may spawn tasks on the caller's runtime.
    pub fn start(crew: Arc<Crew>, arrivals: Mailbox<Loop>, outside: Outside) -> io::Result<()> {
        let (place, runtime) = (outside.lane.0.into(), tokio::runtime::Handle::current());
        let run = move || {
            let _entered = runtime.enter();
            let (loops, effort, meter) = (Vec::new(), Effort::default(), Meter::default());
            let this = Self { place, crew, arrivals, loops, outside, effort, meter };
            // A panic has broken an invariant, which stops the node before it spreads.
            let run = || tidewater_engine::with_full_depth(|| this.run());
            catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|_| std::process::abort());
        };
        let name = format!("loop-{place}");
        std::thread::Builder::new().name(name).stack_size(STACK_BYTES).spawn(run).map(drop)
    }

    fn run(mut self) {
        let mut ended = Instant::now();
        while let Some(threads) = self.crew.threads() {
            self.send_loops_on(threads);
            let due = self.loops.iter().map(Loop::due).fold(ended + LONGEST_SLEEP, Instant::min);
            self.wait(due.saturating_duration_since(ended));
            self.welcome_loops();
            let woke = Instant::now();
            let late = woke.saturating_duration_since(due.max(ended));
            let calls = self.take_in(woke);
            let now = self.run_bursts(threads);
            self.flush(now);
            ended = Instant::now();
            if late + (ended - woke) > STALL {
                metrics::counter!("tidewater_edge_stalls_total").increment(1);
                tracing::debug!(?late, took = ?ended - woke, "the loop stalled");
            }
            self.measure(woke..ended, calls);
        }
    }

    fn send_loops_on(&mut self, threads: usize) {
        for leaving in self.loops.extract_if(.., |it| it.id % threads != self.place) {
            self.crew.send(leaving.id % threads, leaving);
        }
    }

    fn wait(&mut self, longest: Duration) {
        let loops = std::cell::RefCell::new(&mut self.loops);
        let has_any_rung = || loops.borrow().iter().any(Loop::has_rung);
        let news = self.outside.poller.wait_for_bells(longest, has_any_rung);
        for ready in news.expect("the poller is valid").filter(|it| it.owner != Owner::Disk) {
            // A loop that has left gets its news anew from its next thread.
            if let Some(its) = loops.borrow_mut().iter_mut().find(|it| it.id == ready.loop_id) {
                its.ways.note(ready);
            }
        }
    }

    fn welcome_loops(&mut self) {
        while let Some(mut arrival) = self.arrivals.take() {
            arrival.move_to(&self.outside.poller);
            self.loops.insert(self.loops.partition_point(|it| it.id < arrival.id), arrival);
        }
    }

    /// Returns how many calls have come for its loops.
    fn take_in(&mut self, woke: Instant) -> usize {
        let Outside { lane, mailroom, reads, .. } = &mut self.outside;
        self.loops.iter_mut().for_each(|it| it.ways.take_in(woke, *lane, mailroom));
        // The loop that asked for one may have moved since.
        while let Some(read) = reads.take() {
            mailroom.send_back(read.group(), Input::Read(read));
        }
        mailroom.post();
        self.loops.iter().for_each(|it| it.note_look(woke));
        self.loops.iter_mut().map(|it| it.collect(woke, mailroom)).sum()
    }

    fn run_bursts(&mut self, threads: usize) -> Instant {
        let (outside, instant) = (&mut self.outside, Instant::now());
        let steady = instant - outside.started;
        let boot_clock_ahead_by = boot_clock().saturating_sub(steady);
        let time = Time { now: Now { steady, wall: Timestamp::now() }, boot_clock_ahead_by };
        for its in &mut self.loops {
            its.run_burst(&time, outside);
            // Nobody else waits for a lone thread, so all its loops can get into one frame.
            if threads > 1 {
                outside.pass_on();
            }
        }
        outside.pass_on();
        instant
    }

    /// The links go first, so that followers start early.
    fn flush(&mut self, now: Instant) {
        self.loops.iter_mut().for_each(|it| it.ways.flush_links(now));
        self.outside.reads.submit();
        self.loops.iter_mut().for_each(|it| it.ways.flush_front(now));
        self.outside.shipping.flush(&self.outside.net);
    }

    fn measure(&mut self, turn: std::ops::Range<Instant>, calls: usize) {
        let unanswered = self.loops.iter().map(|it| it.callers.len()).sum();
        if self.effort.has_been_busy(turn.end, unanswered)
            && let Some(first) = self.loops.first_mut()
        {
            first.core.note_busy();
        }
        let has_queue = self.loops.iter().any(|it| !it.core.queue.is_empty());
        if let Some(reading) = self.meter.note_turn(turn.clone(), calls, has_queue) {
            self.crew.note(self.place, reading, turn.end - self.outside.started);
        }
    }
}

impl Outside {
    fn pass_on(&mut self) {
        self.writing.take().into_iter().for_each(|writing| self.jobs.write_log(writing));
        self.mailroom.post();
    }
}
