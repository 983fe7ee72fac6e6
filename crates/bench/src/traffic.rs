//! Open-loop traffic: requests fall due at random whatever the server does, and are timed from
//! then.

use crate::app::{self, surroundings::Releases};
use crate::costs::{Costs, Process, Reading};
use crate::fleet::{Answer, Failure, Fleet, Request};
use crate::orm::{self, Dialect};
use crate::rows::{Kind, TABLES};
use anyhow::Result;
use hdrhistogram::Histogram;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Barrier};
use std::time::{Duration, Instant};
use tokio::io::unix::AsyncFd;
use tokio::sync::Semaphore;

/// Requests that fall due while a thread has this many out count as refused.
const IN_FLIGHT: u32 = 20_000;
/// Traffic runs for half a run's length before it is measured, up to this.
const WARM_UP_SECONDS: u64 = 15;
/// With `--start-at`, each rate's traffic begins this long after the last one's was due to end.
const BETWEEN_RATES: Duration = Duration::from_secs(5);

/// A tally keeps this many kinds of failure apart, by this many of their first words.
const KINDS_OF_FAILURE: usize = 20;
const TELLING_WORDS: usize = 12;

/// The p99 of writes, and that of reads, must be within this.
pub const P99_LIMIT: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Traffic {
    /// A real app: 120 tables, releases, more data than memory, TLS, tokens and idempotency keys
    App,
    /// Fifteen short statements, each about one row or three
    Plain,
    /// Dozens of long statements, with joins, pages of 30 rows and small transactions
    Orm,
}

impl Traffic {
    pub(crate) fn statements(self, dialect: Dialect) -> Vec<String> {
        let plain = TABLES.iter().flat_map(|table| Kind::ALL.map(|kind| kind.sql(table)));
        match (self, dialect) {
            (Self::App, _) => app::statements::all(&app::tables(), dialect),
            (Self::Orm, _) => orm::statements(dialect),
            (_, Dialect::Sqlite) => plain.collect(),
            (_, Dialect::Postgres) => {
                plain.map(|it| crate::postgres::with_workspace(&it)).collect()
            }
        }
    }

    fn next(self, fleet: &Fleet, random: &mut SmallRng, is_write: bool) -> Request {
        match self {
            Self::App => app::next(fleet, random, is_write),
            Self::Plain => fleet.next(random, is_write),
            Self::Orm => orm::next(fleet, random, is_write),
        }
    }
}

/// A system under test.
pub trait Target: Sync {
    type Client: Client + 'static;

    /// One of `threads` clients, for use on the calling thread.
    async fn client(&self, threads: usize) -> Result<Self::Client>;

    /// The CPU time of all its server processes so far, by role. Empty if they are out of sight.
    fn cpu_seconds(&self) -> Vec<(String, f64)>;

    /// Its server processes, if their threads' times tell what they do.
    fn processes(&self) -> Vec<Process> {
        Vec::new()
    }

    /// How far behind the changes' consumer is. It may wait to find out.
    fn lag_seconds(&self) -> Result<f64>;

    /// Whether the traffic must go on, though its time is up.
    fn wants_more(&self) -> bool {
        false
    }

    /// How many times the load's rate it is to get just now.
    fn pace(&self) -> f64 {
        1.0
    }

    /// What its server processes have read from disks so far.
    fn device_bytes(&self) -> u64 {
        0
    }

    /// Where its servers keep the rows that they serve. Empty if they are out of sight.
    fn data_folders(&self) -> Vec<PathBuf> {
        Vec::new()
    }

    /// Ships one of the app's versions.
    fn release(&self, _fleet: &Fleet, _version: u32) -> Result<()> {
        anyhow::bail!("this run takes no releases")
    }

    /// Ships one to a growing share of the workspaces. Gives the milliseconds that each step took.
    fn release_in_stages(
        &self,
        _fleet: &Fleet,
        _version: u32,
        _pause: Duration,
    ) -> Result<Vec<f64>> {
        anyhow::bail!("this run takes no staged releases")
    }

    /// The last of the app's versions that anybody has published.
    fn newest_version(&self) -> Result<u32> {
        anyhow::bail!("this run takes no other generator's releases")
    }

    /// Reads the app's past until `stop`, if the system keeps one.
    fn read_the_past(&self, _fleet: &Fleet, _stop: &Stop) -> Result<PastReads> {
        Ok(PastReads::default())
    }
}

#[derive(Default)]
pub struct PastReads {
    pub times: Vec<Duration>,
    pub wrong: u64,
}

/// Tells the threads beside a run that it is over.
#[derive(Default)]
pub struct Stop(parking_lot::Mutex<bool>, parking_lot::Condvar);

impl Stop {
    pub fn now(&self) {
        *self.0.lock() = true;
        self.1.notify_all();
    }

    /// Waits for the stop, up to `time`.
    pub fn comes_within(&self, time: Duration) -> bool {
        let mut has_come = self.0.lock();
        self.1.wait_while_for(&mut has_come, |has_come| !*has_come, time);
        *has_come
    }
}

pub trait Client {
    async fn send(
        &self,
        fleet: &Fleet,
        request: &Request,
        on_outcome: impl FnOnce(Result<Answer<'_>, Failure>),
    );
}

#[derive(Clone, Copy)]
pub struct Load {
    pub writes_per_second: f64,
    pub reads_per_write: f64,
    pub time: Duration,
    pub threads: usize,
    pub traffic: Traffic,
    pub releases: Releases,
    /// Drops the app's files from the kernel's cache.
    pub keeps_files_cold: bool,
    /// Ends the run once so many requests have been slow that its p99 can't be within the limit.
    pub gives_up: bool,
    pub start_at: Option<jiff::Timestamp>,
}

impl Load {
    /// Keeps several generators in step, through each rate of a series.
    pub fn wait_for_turn(&self, turn: usize) {
        let Some(first) = self.start_at else { return };
        let start = first + (warm_up(self.time) + self.time + BETWEEN_RATES) * turn as u32;
        match Duration::try_from(jiff::Timestamp::now().duration_until(start)) {
            Ok(wait) => std::thread::sleep(wait),
            Err(_) => eprintln!("  this run was due at {start}, and starts late"),
        }
    }
}

/// How many of a run's measured writes, and reads, have taken longer than the limit.
#[derive(Default)]
pub struct Slow([AtomicU64; 2]);

impl Slow {
    fn note(&self, is_write: bool, due: Instant) {
        if due.elapsed() > P99_LIMIT {
            self.0[usize::from(!is_write)].fetch_add(1, Relaxed);
        }
    }

    fn are_too_many(&self, load: &Load) -> bool {
        let writes = load.writes_per_second * load.time.as_secs_f64();
        let mut counts = self.0.iter().zip([writes, writes * load.reads_per_write]);
        counts.any(|(slow, all)| slow.load(Relaxed) as f64 > 0.011 * all)
    }
}

#[derive(Clone)]
pub struct Tally {
    /// Microseconds from when a request was due until its answer.
    pub writes: Histogram<u64>,
    pub reads: Histogram<u64>,
    pub refused: u64,
    pub unknown: u64,
    pub wrong: u64,
    /// How often each kind of failure came, with the first one's message.
    pub failures: BTreeMap<String, (u64, String)>,
}

impl Default for Tally {
    fn default() -> Self {
        let empty = || Histogram::new(2).expect("a valid precision");
        let (writes, reads) = (empty(), empty());
        Self { writes, reads, refused: 0, unknown: 0, wrong: 0, failures: BTreeMap::new() }
    }
}

impl Tally {
    pub fn answered(&self) -> u64 {
        self.writes.len() + self.reads.len()
    }

    pub fn add(&mut self, other: &Self) {
        self.writes += &other.writes;
        self.reads += &other.reads;
        self.refused += other.refused;
        self.unknown += other.unknown;
        self.wrong += other.wrong;
        other.failures.values().for_each(|(count, message)| self.fail(*count, message));
    }

    /// Messages that start alike but for their numbers are of one kind.
    fn fail(&mut self, count: u64, message: &str) {
        let words =
            message.split(' ').filter(|word| !word.contains(|it: char| it.is_ascii_digit()));
        let mut kind = words.take(TELLING_WORDS).collect::<Vec<_>>().join(" ");
        if self.failures.len() >= KINDS_OF_FAILURE && !self.failures.contains_key(&kind) {
            kind.clear();
        }
        self.failures.entry(kind).or_insert_with(|| (0, message.into())).0 += count;
    }

    pub fn print_failures(&self) {
        for (count, message) in self.failures.values() {
            eprintln!("    {count} such as {message}");
        }
    }

    pub fn note(
        &mut self,
        fleet: &Fleet,
        request: &Request,
        due: Instant,
        outcome: Result<Answer, Failure>,
    ) {
        let micros = due.elapsed().as_micros() as u64;
        if !fleet.settle(request, &outcome) {
            self.wrong += 1;
            let (kind, place) = (request.kind, request.place);
            self.fail(1, &format!("wrong answer to {kind:?} {place:?}: {outcome:?}"));
        }
        let (count, message) = match outcome {
            Ok(_) if request.is_write() => return self.writes += micros,
            Ok(_) => return self.reads += micros,
            Err(Failure::Refused(message)) => (&mut self.refused, message),
            Err(Failure::Unknown(message)) => (&mut self.unknown, message),
        };
        *count += 1;
        self.fail(1, &message);
    }
}

/// Runs `work` on each of `threads` threads, each with a runtime of its own.
pub fn on_threads<T: Send>(
    threads: usize,
    work: impl AsyncFn(usize) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let run = |thread| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        tokio::task::LocalSet::new().block_on(&runtime, work(thread))
    };
    std::thread::scope(|scope| {
        let named = || std::thread::Builder::new().name("clients".into());
        let threads = (0..threads).map(|thread| named().spawn_scoped(scope, move || run(thread)));
        let threads = threads.collect::<Result<Vec<_>, _>>()?;
        threads.into_iter().map(|thread| thread.join().expect("a client thread")).collect()
    })
}

/// What happened after the warm-up.
pub struct Outcome {
    /// For each second, the requests that fell due in it.
    pub seconds: Vec<Tally>,
    pub began: jiff::Timestamp,
    /// Until the last of them was answered.
    pub elapsed: Duration,
    pub cpu_seconds: BTreeMap<String, f64>,
    pub costs: Costs,
    pub device_bytes: u64,
    pub gave_up: bool,
}

pub fn warm_up(run: Duration) -> Duration {
    Duration::from_secs((run.as_secs() / 2).clamp(1, WARM_UP_SECONDS))
}

/// Connections are opened before the warm-up and closed after the last CPU reading, so that
/// neither is charged to the server.
pub fn offer<T: Target>(target: &T, fleet: &'static Fleet, load: Load) -> Result<Outcome> {
    let warm_up = warm_up(load.time);
    let (all, slow) = (Barrier::new(load.threads + 1), Arc::new(Slow::default()));
    let send = async |_| {
        let client = target.client(load.threads).await.map(Rc::new);
        all.wait();
        let tallies = match &client {
            Ok(client) => offer_share(target, client, fleet, load, warm_up, &slow).await,
            Err(error) => Err(anyhow::anyhow!("can't connect: {error:#}")),
        };
        all.wait();
        all.wait();
        tallies
    };
    std::thread::scope(|scope| {
        let sending = scope.spawn(|| on_threads(load.threads, send));
        all.wait();
        std::thread::sleep(warm_up);
        let began = jiff::Timestamp::now();
        let (start, before, read) = (Instant::now(), target.cpu_seconds(), target.device_bytes());
        let (processes, is_over) = (target.processes(), Stop::default());
        let costs = std::thread::scope(|scope| {
            let counting = scope.spawn(|| count_costs(&processes, &is_over));
            all.wait();
            is_over.now();
            counting.join().expect("the counting thread")
        });
        let gave_up = load.gives_up && slow.are_too_many(&load);
        let elapsed = start.elapsed().max(if gave_up { Duration::ZERO } else { load.time });
        let (after, device_bytes) =
            (target.cpu_seconds(), target.device_bytes().saturating_sub(read));
        all.wait();

        let mut cpu_seconds = BTreeMap::new();
        for (role, cpu) in
            after.into_iter().chain(before.into_iter().map(|(role, cpu)| (role, -cpu)))
        {
            *cpu_seconds.entry(role).or_default() += cpu;
        }
        let mut seconds = vec![Tally::default(); load.time.as_secs() as usize];
        for tallies in sending.join().expect("the client threads")? {
            let (warming, measured) = tallies.split_at(warm_up.as_secs() as usize);
            seconds.resize_with(seconds.len().max(measured.len()), Tally::default);
            seconds.iter_mut().zip(measured).for_each(|(sum, tally)| sum.add(tally));
            for tally in warming.iter().filter(|tally| tally.wrong > 0) {
                seconds[0].wrong += tally.wrong;
                tally.print_failures();
            }
        }
        seconds.truncate(elapsed.as_secs() as usize + 1);
        Ok(Outcome { seconds, began, elapsed, cpu_seconds, costs, device_bytes, gave_up })
    })
}

/// It reads each second, as workers come and go.
fn count_costs(processes: &[Process], stop: &Stop) -> Costs {
    let (mut last, mut costs, mut is_over) = (Reading::of(processes), Costs::default(), false);
    while !is_over {
        is_over = stop.comes_within(Duration::from_secs(1));
        let now = Reading::of(processes);
        costs.add(&now.since(&last));
        last = now;
    }
    costs
}

async fn offer_share<T: Target>(
    target: &T,
    client: &Rc<T::Client>,
    fleet: &'static Fleet,
    load: Load,
    warm_up: Duration,
    slow: &Arc<Slow>,
) -> Result<Vec<Tally>> {
    let time = warm_up + load.time;
    let seconds = Rc::new(RefCell::new(vec![Tally::default(); time.as_secs() as usize]));
    let (mut sender, start, mut offset) = (Sender::new(load)?, Instant::now(), Duration::ZERO);
    loop {
        offset += sender.next_gap().div_f64(target.pace());
        if offset >= time && !target.wants_more() || load.gives_up && slow.are_too_many(&load) {
            break;
        }
        let second = offset.as_secs() as usize;
        if offset >= time {
            seconds.borrow_mut().resize_with(second + 1, Tally::default);
        }
        let slow = (load.gives_up && offset >= warm_up).then(|| slow.clone());
        sender.send(client, fleet, start + offset, (&seconds, second), slow).await?;
    }
    sender.finish().await?;
    Ok(seconds.take())
}

/// One thread's share of the traffic.
pub struct Sender {
    load: Load,
    random: SmallRng,
    timer: Timer,
    in_flight: Arc<Semaphore>,
}

impl Sender {
    pub fn new(load: Load) -> Result<Self> {
        let in_flight = Arc::new(Semaphore::new(IN_FLIGHT as usize));
        Ok(Self { load, random: SmallRng::from_os_rng(), timer: Timer::new()?, in_flight })
    }

    /// From one request's due time to the next one's.
    pub fn next_gap(&mut self) -> Duration {
        let Load { writes_per_second, reads_per_write, threads, .. } = self.load;
        let per_second = writes_per_second * (1.0 + reads_per_write) / threads as f64;
        Duration::from_secs_f64(self.random.sample::<f64, _>(rand_distr::Exp1) / per_second)
    }

    /// Starts a request when it is due. Its outcome is counted in the tally at this place.
    pub async fn send(
        &mut self,
        client: &Rc<impl Client + 'static>,
        fleet: &'static Fleet,
        due: Instant,
        (tallies, place): (&Rc<RefCell<Vec<Tally>>>, usize),
        slow: Option<Arc<Slow>>,
    ) -> Result<()> {
        self.timer.wait_until(due).await?;
        let Ok(permit) = self.in_flight.clone().try_acquire_owned() else {
            let tally = &mut tallies.borrow_mut()[place];
            tally.refused += 1;
            tally.fail(1, "the generator had too many requests out");
            return Ok(());
        };
        let is_write = self.random.random_bool(1.0 / (1.0 + self.load.reads_per_write));
        let request = self.load.traffic.next(fleet, &mut self.random, is_write);
        let (client, tallies) = (client.clone(), tallies.clone());
        tokio::task::spawn_local(async move {
            let note = |outcome: Result<Answer<'_>, _>| {
                slow.inspect(|slow| slow.note(is_write, due));
                tallies.borrow_mut()[place].note(fleet, &request, due, outcome);
            };
            client.send(fleet, &request, note).await;
            drop(permit);
        });
        Ok(())
    }

    /// Returns once every request has ended.
    pub async fn finish(self) -> Result<()> {
        Ok(self.in_flight.acquire_many(IN_FLIGHT).await.map(drop)?)
    }
}

/// Tokio's timers fire on whole milliseconds, which would send requests in bunches that a server
/// can batch.
pub struct Timer(AsyncFd<OwnedFd>);

impl Timer {
    #[expect(deprecated, reason = "an OwnedFd stays open and the same for as long as it is held")]
    pub fn new() -> Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        Ok(Self(AsyncFd::new(rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?)?))
    }

    pub async fn wait_until(&self, due: Instant) -> Result<()> {
        tokio::task::coop::consume_budget().await;
        while let Some(wait) = due.checked_duration_since(Instant::now()).filter(|w| !w.is_zero()) {
            let once = Itimerspec { it_interval: Timespec::default(), it_value: wait.try_into()? };
            rustix::time::timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)?;
            self.0.readable().await?.clear_ready();
        }
        Ok(())
    }
}
