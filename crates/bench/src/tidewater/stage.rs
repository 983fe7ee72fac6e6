//! Keeps the traffic going while a scenario is played, and records its timeline.
//!
//! The app's servers act as the package does. Stock clients act as if behind a balancer, which follows
//! `/ready`, opens connections as it needs them, and takes a request elsewhere only if it couldn't connect.

use super::timeline::{Sample, Span, Timeline, Tray};
use super::{Edges, SIDE_BY_SIDE, Tidewater};
use crate::app_server::RETRY_FOR;
use crate::fleet::{Answer, Failure, Fleet, Request};
use crate::hrana;
use crate::http::{CANT_CONNECT, Pool};
use crate::measure::{Driver, Measurement};
use crate::phases::timed;
use crate::traffic::{Client, Load, PastReads, Stop, Target, on_threads, warm_up};
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// As in `deploy/haproxy.cfg`.
pub const CHECK_EVERY: Duration = Duration::from_millis(250);
pub const POLL: Duration = Duration::from_millis(50);
/// To each node. With fewer, requests that wait for an election would hold up the rest in the generator.
const CONNECTIONS: usize = 4096;

pub struct Stage<'a> {
    pub cluster: &'a Tidewater,
    pub timeline: Arc<Timeline>,
    /// Comes when the traffic has ended.
    pub end: Stop,
    has_begun: Stop,
    /// The traffic goes on past its time while this is set.
    pub is_held: AtomicBool,
    /// The bits of [`Target::pace`].
    pace: AtomicU64,
    retry_for: Duration,
}

/// One thread's client.
pub struct Recorded {
    edges: Edges,
    timeline: Arc<Timeline>,
    tray: Arc<Mutex<Tray>>,
}

impl<'a> Stage<'a> {
    pub fn new(cluster: &'a Tidewater, fleet: &Fleet) -> Result<Self> {
        let leaders = timed("finding the leaders", || cluster.leaders(fleet))?;
        Ok(Self::of_kinds(cluster, leaders, cluster.layout.edges().count(), RETRY_FOR))
    }

    /// Its timeline goes by each database's kind, of which there are `count`, and not by its leader.
    pub fn of_kinds(
        cluster: &'a Tidewater,
        kinds: Vec<u16>,
        count: usize,
        retry_for: Duration,
    ) -> Self {
        let (timeline, pace) = (Arc::new(Timeline::new(kinds, count)), 1f64.to_bits().into());
        let (end, has_begun) = Default::default();
        Self { cluster, timeline, end, has_begun, is_held: true.into(), pace, retry_for }
    }

    pub fn set_pace(&self, pace: f64) {
        self.pace.store(pace.to_bits(), Relaxed);
    }

    /// Calls `script` once the traffic has been measured for `calm`, with that span. Returns the whole
    /// run's figures, and what the script found.
    pub fn play<T: Send>(
        &self,
        driver: &mut Driver<Tidewater>,
        calm: Duration,
        script: impl FnOnce(Span) -> Result<T> + Send,
    ) -> Result<(Measurement, T)> {
        let Driver { fleet, load, each_second, .. } = *driver;
        let load = Load { releases: load.releases.only_if_asked(), ..load };
        let mut own = Driver { target: self, fleet, load, each_second: false, wrong: 0 };
        let (run, found) = std::thread::scope(|scope| {
            for place in 0..self.cluster.layout.shunned.len() {
                scope.spawn(move || self.follow_readiness(place));
            }
            scope.spawn(|| self.keep_timeline(each_second));
            let playing = scope.spawn(|| {
                let found = self.wait_out(warm_up(load.time), calm).and_then(script);
                self.is_held.store(false, Relaxed);
                found
            });
            let run = own.run(load.writes_per_second, load.time);
            self.end.now();
            self.has_begun.now();
            (run, playing.join().expect("the script's thread"))
        });
        self.timeline.empty_trays();
        driver.wrong += own.wrong;
        Ok((run?, found?))
    }

    fn wait_out(&self, warm_up: Duration, calm: Duration) -> Result<Span> {
        self.has_begun.comes_within(super::LONGEST_WAIT);
        self.pause(warm_up)?;
        let start = self.timeline.now();
        self.pause(calm)?;
        Ok(start..self.timeline.next_second())
    }

    pub fn pause(&self, time: Duration) -> Result<()> {
        ensure!(!self.end.comes_within(time), "the run ended too soon");
        Ok(())
    }

    /// Returns the time at which it was so.
    pub fn wait_until(&self, what: &str, is_so: impl Fn() -> bool) -> Result<Duration> {
        let deadline = Instant::now() + super::LONGEST_WAIT;
        while !is_so() {
            ensure!(Instant::now() < deadline, "gave up waiting until {what}");
            self.pause(POLL)?;
        }
        Ok(self.timeline.now())
    }

    /// A client of the edge at this place, which doesn't wait long.
    pub fn edge(&self, place: usize) -> tidewater_dev::Client {
        let url = &self.cluster.layout.edges().nth(place).expect("an edge").url;
        self.cluster.admin.at(url).with_timeout(4 * CHECK_EVERY)
    }

    /// Whether `edge` leads one of the databases that `first_leader` led at the start.
    pub fn leads(&self, edge: usize, first_leader: usize) -> bool {
        let direct = self.edge(edge).with_header("tidewater-forward", "never");
        let ask = |db| direct.sql(&format!("{}-{db}", self.cluster.layout.prefix), "SELECT 1");
        self.timeline.a_database_of(first_leader).is_some_and(|db| ask(db).is_ok())
    }

    /// A counter's sum over those of these edges that answer.
    pub fn counter(&self, edges: impl IntoIterator<Item = usize>, name: &str) -> u64 {
        let patient = |edge| self.edge(edge).with_timeout(20 * CHECK_EVERY);
        edges.into_iter().map(|edge| crate::nodes::counter(&patient(edge), name)).sum()
    }

    /// Also gives how fast a counter rose meanwhile, from a tenth of its rise to nine tenths.
    pub fn rate_during<T>(
        &self,
        edges: impl IntoIterator<Item = usize> + Clone + Sync,
        counter: &str,
        act: impl FnOnce() -> T,
    ) -> (T, f64) {
        let read = || (self.counter(edges.clone(), counter), self.timeline.now());
        let (mut counts, done) = (vec![read()], Stop::default());
        let outcome = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !done.comes_within(2 * POLL) {
                    counts.push(read());
                }
            });
            let outcome = act();
            done.now();
            outcome
        });
        (outcome, middle_rate(&counts).unwrap_or(0.0).round())
    }

    fn follow_readiness(&self, place: usize) {
        let (edge, is_shunned) = (self.edge(place), &self.cluster.layout.shunned[place]);
        while !self.end.comes_within(CHECK_EVERY) {
            is_shunned.store(edge.get("/ready").is_err(), Relaxed);
        }
        is_shunned.store(false, Relaxed);
    }

    fn keep_timeline(&self, each_second: bool) {
        if each_second {
            eprintln!(
                "  second, answered, failed, p50 and p99 in ms, p99 of each edge's databases"
            );
        }
        while !self.end.comes_within(CHECK_EVERY) {
            match each_second {
                true => self.timeline.print_finished_seconds(),
                false => self.timeline.empty_trays(),
            }
        }
    }
}

fn middle_rate(counts: &[(u64, Duration)]) -> Option<f64> {
    let (first, last) = (counts.first()?.0, counts.last()?.0);
    let tenth = last.checked_sub(first)? / 10;
    let from = counts.iter().rfind(|it| it.0 <= first + tenth)?;
    let to = counts.iter().find(|it| it.0 >= last - tenth && it.1 > from.1)?;
    Some((to.0 - from.0) as f64 / (to.1 - from.1).as_secs_f64())
}

impl Tidewater {
    /// For each database, the place of the edge that leads it.
    fn leaders(&self, fleet: &Fleet) -> Result<Vec<u16>> {
        let body = hrana::encode([("SELECT 1", Vec::new())]);
        let find_all = async |_| {
            let direct = self.layout.edges().map(|it| it.with_header("tidewater-forward", "never"));
            let pools: Vec<_> = direct.map(|edge| Pool::new(edge, SIDE_BY_SIDE)).collect();
            let forwarding = self.edges(1, 4 * SIDE_BY_SIDE).await;
            let find = async |db| {
                let (deadline, region) = (Instant::now() + RETRY_FOR, self.layout.region_of(db));
                // In a large region, asking each edge in turn would take long.
                let path = format_args!("/db/{}-{db}/v2/pipeline", self.layout.prefix);
                let any = &forwarding.pools[region][self.layout.pick_edge(region)];
                let named = any.leader_of(path, &body).await;
                if let Some(place) = self.layout.edges().position(|it| Some(it.node) == named) {
                    return Ok(place as u16);
                }
                let nearest = self.layout.first_edge_of(region);
                for (place, pool) in (0..).zip(&pools).cycle().skip(nearest) {
                    let path = format_args!("/db/{}-{db}/v2/pipeline", self.layout.prefix);
                    if pool.post(path, &body, |reply| matches!(reply, Ok((200, _)))).await {
                        return Ok(place);
                    }
                    ensure!(
                        Instant::now() < deadline,
                        "no edge of these regions leads database {db}"
                    );
                }
                unreachable!("there are edges")
            };
            stream::iter(0..fleet.databases())
                .map(find)
                .buffered(16 * SIDE_BY_SIDE)
                .try_collect()
                .await
        };
        on_threads(1, find_all)?.pop().context("one thread")
    }
}

impl Target for Stage<'_> {
    type Client = Recorded;

    async fn client(&self, threads: usize) -> Result<Recorded> {
        let edges =
            self.cluster.clients(self.cluster.clients, threads, CONNECTIONS, self.retry_for).await;
        self.has_begun.now();
        Ok(Recorded { edges, timeline: self.timeline.clone(), tray: self.timeline.add_tray() })
    }

    fn wants_more(&self) -> bool {
        self.is_held.load(Relaxed)
    }

    fn pace(&self) -> f64 {
        f64::from_bits(self.pace.load(Relaxed))
    }

    /// A process that ends takes its count with it.
    fn cpu_seconds(&self) -> Vec<(String, f64)> {
        Vec::new()
    }

    fn lag_seconds(&self) -> Result<f64> {
        self.cluster.lag_seconds()
    }

    fn data_folders(&self) -> Vec<PathBuf> {
        self.cluster.data_folders()
    }

    fn release(&self, fleet: &Fleet, version: u32) -> Result<()> {
        self.cluster.release(fleet, version)
    }

    fn release_in_stages(&self, fleet: &Fleet, version: u32, pause: Duration) -> Result<Vec<f64>> {
        self.cluster.release_in_stages(fleet, version, pause)
    }

    fn newest_version(&self) -> Result<u32> {
        self.cluster.newest_version()
    }

    fn read_the_past(&self, fleet: &Fleet, stop: &Stop) -> Result<PastReads> {
        self.cluster.read_the_past(fleet, stop)
    }
}

impl Client for Recorded {
    async fn send(
        &self,
        fleet: &Fleet,
        request: &Request,
        on_outcome: impl FnOnce(Result<Answer<'_>, Failure>),
    ) {
        let (sent, mut on_outcome) = (self.timeline.now(), Some(on_outcome));
        self.tray.lock().sent.push(sent);
        while on_outcome.is_some() {
            let note = |outcome: Result<Answer<'_>, Failure>| {
                let took = self.timeline.now() - sent;
                let is_unsent =
                    matches!(&outcome, Err(Failure::Refused(why)) if why.starts_with(CANT_CONNECT));
                if let Some(on_outcome) = on_outcome.take_if(|_| !is_unsent || took > CHECK_EVERY) {
                    let (db, is_write, failed) =
                        (request.place.db, request.is_write(), outcome.is_err());
                    self.tray.lock().ended.push(Sample { sent, took, db, is_write, failed });
                    on_outcome(outcome);
                }
            };
            self.edges.send(fleet, request, note).await;
        }
    }
}
