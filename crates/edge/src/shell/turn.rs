//! A serving thread: it has some of the node's loops, and runs whatever has arrived for them to its end.
//!
//! A turn reads the clients' sockets, runs their calls, and sends the replies that are ready. Those sockets
//! are many and dear, so each is served once in a turn. But a write waits for the disk several times and for a
//! peer three times. So a long turn also serves the disk and the links between one loop's calls and the next's.
//!
//! Loops on one thread share its sleep, its packets, its syncs and its calls for reads of the device. Nothing
//! here waits, but for the sleep between turns. See journal/slow-turns.md.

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
use tidewater_reactor::{Mailbox, Owner, Poller, Ready};
use tidewater_replication::{Now, Writing};
use tidewater_threads::STACK_BYTES;

/// A thread that has no loop sleeps for this long at a time.
const LONGEST_SLEEP: Duration = Duration::from_secs(3600);
/// Within a turn, reads are started and taken no more often than this. The device needs about as long.
const DISK_EVERY: Duration = Duration::from_micros(100);
/// The same for Raft's messages, which cost several system calls each time.
const EXCHANGE_EVERY: Duration = Duration::from_micros(400);
/// The links are read again before they are flushed, unless they were read this recently.
const FRESH_LOOK: Duration = Duration::from_micros(100);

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
    pub meter: Meter,
    /// The log's next frame, until its thread is told of it.
    pub writing: Option<Writing>,
}

/// The clocks, as read at one step of a turn. That comes after its calls were collected,
/// so that no commit time is before its request.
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
    /// It is empty between uses.
    news: Vec<Ready>,
}

/// When a turn last served what it may serve again.
struct Served {
    disk: Instant,
    links_read: Instant,
    links_flushed: Instant,
}

impl Server {
    /// Starts its thread, which may spawn tasks on the caller's runtime.
    pub fn start(crew: Arc<Crew>, arrivals: Mailbox<Loop>, outside: Outside) -> io::Result<()> {
        let (place, runtime) = (outside.lane.0.into(), tokio::runtime::Handle::current());
        if place == 0 {
            outside.facts.machine.keep_measuring()?;
        }
        let run = move || {
            let _entered = runtime.enter();
            let (loops, effort, news) = Default::default();
            let this = Self { place, crew, arrivals, loops, outside, effort, news };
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
            let calls = self.turn(woke, threads);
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
        let has_any_rung = || self.loops.iter().any(Loop::has_rung);
        let news = self.outside.poller.wait_for_bells(longest, has_any_rung);
        self.news.extend(news.expect("the poller is valid"));
        self.pass_on_news();
    }

    fn pass_on_news(&mut self) {
        for ready in self.news.drain(..).filter(|it| it.owner != Owner::Disk) {
            // A loop that has left gets its news anew from its next thread.
            if let Some(its) = self.loops.iter_mut().find(|it| it.id == ready.loop_id) {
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
    fn turn(&mut self, woke: Instant, threads: usize) -> usize {
        let served = &mut Served { disk: woke, links_read: woke, links_flushed: woke };
        let calls = self.take_in(woke);
        self.feed();
        for at in 0..self.loops.len() {
            if !self.loops[at].has_requests() {
                continue;
            }
            self.serve_disk(served);
            if served.links_flushed.elapsed() >= EXCHANGE_EVERY && !self.has_queue() {
                self.exchange(served, threads);
            }
            self.loops[at].begin_calls(&mut self.outside);
        }
        self.serve_disk(served);
        self.exchange(served, threads);
        self.outside.reads.submit();
        self.loops.iter_mut().for_each(|it| it.ways.flush_front(served.links_flushed));
        self.outside.shipping.flush(&self.outside.net);
        calls
    }

    /// While calls have to queue, a turn does everything once, which is the cheapest. Each loop then has one
    /// burst and one quota in it.
    fn has_queue(&self) -> bool {
        self.loops.iter().any(|it| !it.core.queue.is_empty())
    }

    fn take_in(&mut self, woke: Instant) -> usize {
        self.read_links(woke);
        let Outside { lane, mailroom, .. } = &mut self.outside;
        self.loops.iter_mut().for_each(|it| it.ways.read_front(woke, *lane, mailroom));
        self.outside.take_reads();
        self.outside.mailroom.post();
        self.loops.iter().for_each(|it| it.note_look(woke));
        self.loops.iter_mut().map(|it| it.collect_requests(woke, &self.outside.mailroom)).sum()
    }

    fn read_links(&mut self, now: Instant) {
        self.loops.iter_mut().for_each(|it| it.ways.read_links(now, &mut self.outside.mailroom));
    }

    /// Gives the cores all that has come for them, but for calls.
    fn feed(&mut self) {
        self.outside.mailroom.post();
        self.loops.iter_mut().for_each(Loop::collect_inputs);
        let steady = self.outside.started.elapsed();
        let boot_clock_ahead_by = boot_clock().saturating_sub(steady);
        // Own clock: the core corrects it by the cluster's time.
        let time = Time { now: Now { steady, wall: Timestamp::now() }, boot_clock_ahead_by };
        self.loops.iter_mut().for_each(|it| it.feed(&time, &mut self.outside));
    }

    /// Starts the reads that requests have asked for, and runs those whose reads have ended.
    fn serve_disk(&mut self, served: &mut Served) {
        if served.disk.elapsed() >= DISK_EVERY && !self.has_queue() {
            self.outside.reads.submit();
            served.disk = Instant::now();
            if self.outside.take_reads() {
                self.feed();
            }
        }
    }

    /// Ends the loops' bursts, and sends their messages. What peers have sent meanwhile is taken first, so
    /// that its answers leave with them.
    fn exchange(&mut self, served: &mut Served, threads: usize) {
        if served.links_read.elapsed() >= FRESH_LOOK && !self.has_queue() {
            self.news.extend(self.outside.poller.look().expect("the poller is valid"));
            self.pass_on_news();
            // The poller tells of a read's end only once.
            self.outside.take_reads();
            served.links_read = Instant::now();
            self.read_links(served.links_read);
            self.feed();
        }
        for its in &mut self.loops {
            its.end_burst(&mut self.outside);
            // Nobody else waits for a lone thread, so all its loops can get into one frame.
            if threads > 1 {
                self.outside.pass_on();
            }
        }
        self.outside.pass_on();
        served.links_flushed = Instant::now();
        self.loops.iter_mut().for_each(|it| it.ways.flush_links(served.links_flushed));
    }

    fn measure(&mut self, turn: std::ops::Range<Instant>, calls: usize) {
        let unanswered = self.loops.iter().map(|it| it.callers.len()).sum();
        if self.effort.has_been_busy(turn.end, unanswered)
            && let Some(first) = self.loops.first_mut()
        {
            first.core.note_busy();
        }
        let has_queue = self.has_queue();
        if let Some(reading) = self.outside.meter.note_turn(turn.clone(), calls, has_queue) {
            self.outside.facts.machine.note(reading);
            self.crew.note(self.place, reading, turn.end - self.outside.started);
        }
    }
}

impl Outside {
    /// Sends the reads that have ended to their loops, and says whether there were any.
    fn take_reads(&mut self) -> bool {
        let mut has_any = false;
        // The loop that asked for one may have moved since.
        while let Some(read) = self.reads.take() {
            self.mailroom.send_back(read.group(), Input::Read(read));
            has_any = true;
        }
        has_any
    }

    fn pass_on(&mut self) {
        self.writing.take().into_iter().for_each(|writing| self.jobs.write_log(writing));
        self.mailroom.post();
    }
}
