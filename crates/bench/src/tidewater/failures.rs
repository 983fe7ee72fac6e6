//! `tidewater bench --scenario`: an edge of the first region fails under the usual traffic.
//!
//! The generator acts as a balancer does: it follows `/ready`, opens connections as it needs them, and
//! takes a request elsewhere only if it couldn't connect. Waits are timed from when a request is sent.

use super::evacuation::p99_ms;
use super::scenario::{Figures, Scenario};
use super::{Edges, Tidewater};
use crate::fleet::{Answer, Failure, Fleet, Request};
use crate::hrana;
use crate::http::{CANT_CONNECT, Pool};
use crate::measure::{Driver, Measurement};
use crate::traffic::{Client, Load, Target, on_threads, warm_up};
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rustix::process::Signal;
use serde_json::json;
use std::cell::RefCell;
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};
use tidewater_dev::{Cluster, Node};

/// The first quarter is calm, and the second is when the edge is down or slow.
const LONGEST_RUN: Duration = Duration::from_secs(60);
/// As in `deploy/haproxy.cfg`.
const CHECK_EVERY: Duration = Duration::from_millis(250);
const POLL: Duration = Duration::from_millis(50);
/// A starved edge runs for the first, and is then stopped for the second.
const STARVED: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(130)];
/// The first edge of the region answers the benchmark's own questions.
const VICTIM: usize = 1;
/// To each node. With fewer, requests that wait for an election would hold up the rest in the generator.
const CONNECTIONS: usize = 4096;
const ELECTIONS_TIME: Duration = Duration::from_secs(60);
const SECOND: Duration = Duration::from_secs(1);
/// With `--each-second`, this long after the event is shown in tenths of a second.
const CLOSE_UP: Duration = Duration::from_secs(4);

struct Sample {
    sent: Instant,
    took: Duration,
    db: u32,
    is_write: bool,
    failed: bool,
}

/// What the script saw.
#[derive(Default)]
struct Course {
    event: Option<Instant>,
    figures: Figures,
}

struct Balanced<T> {
    inner: T,
    all: Arc<Mutex<Vec<Sample>>>,
}

/// One thread's client, which hands in its samples when it is done.
struct Sampled(Balanced<Edges>, RefCell<Vec<Sample>>);

impl Tidewater {
    /// Returns the whole run's figures, the scenario's, and how many answers were wrong.
    pub fn suffer(
        &self,
        scenario: Scenario,
        fleet: &'static Fleet,
        load: Load,
        each_second: bool,
    ) -> Result<(Measurement, Figures, u64)> {
        let edges = &self.layout.regions[0].1;
        ensure!(edges.len() == self.layout.shunned.len(), "the first region must have three edges");
        let homes = self.led_by(VICTIM, fleet)?;
        let probe = homes.iter().next().context("the edge leads no database: make more")?;
        let probe = format!("{}-{probe}", self.layout.prefix);
        let time = if scenario == Scenario::Watch { load.time } else { load.time.min(LONGEST_RUN) };
        let quarter = time.min(LONGEST_RUN) / 4;
        let script = (scenario != Scenario::Watch).then(|| self.script(&probe, quarter));
        let script = script.transpose()?;

        let target = Balanced { inner: self, all: Arc::default() };
        let mut driver = Driver { target: &target, fleet, load, each_second: false, wrong: 0 };
        let (calm, is_over) = (Instant::now() + warm_up(time), &AtomicBool::new(false));
        let (run, course) = std::thread::scope(|scope| {
            for (place, edge) in edges.iter().enumerate() {
                scope.spawn(move || self.follow_readiness(place, &edge.url, is_over));
            }
            let playing = scope.spawn(|| {
                sleep(warm_up(time) + quarter);
                match &script {
                    Some(script) => script.play(scenario, is_over),
                    None => Ok(self.watch(&probe, is_over)),
                }
            });
            let run = driver.run(load.writes_per_second, time);
            is_over.store(true, Relaxed);
            (run, playing.join().expect("the script's thread"))
        });
        let (run, Course { event, mut figures }) = (run?, course?);
        self.layout.shunned.iter().for_each(|edge| edge.store(false, Relaxed));

        let (samples, event) = (target.all.lock(), event.context("the run ended too soon")?);
        let is_struck = |sample: &&Sample| match scenario {
            Scenario::Restart => self.layout.region_of(sample.db) == 0,
            _ => homes.contains(&sample.db),
        };
        let near = || samples.iter().filter(|it| self.layout.region_of(it.db) == 0);
        let before = near().filter(|it| (calm..calm + quarter).contains(&it.sent));
        let after = || near().filter(|it| it.sent + it.took >= event);
        let writes = after().filter(is_struck).filter(|it| it.is_write && !it.failed);
        let longest_write = writes.clone().map(|it| it.took).max().unwrap_or_default();
        let failures = after().filter(|it| it.failed).map(|it| it.took);
        figures.extend([
            ("p99_before_ms", p99_ms(before.map(|it| it.took).collect()).into()),
            ("worst_second_p99_ms", worst_second_ms(after().filter(is_struck), event).into()),
            ("longest_pause_of_writes_ms", ms(longest_pause(writes, event)).into()),
            ("longest_write_ms", ms(longest_write).into()),
            ("failed", after().filter(|it| it.failed).count().into()),
            ("longest_failure_ms", ms(failures.max().unwrap_or_default()).into()),
        ]);
        if scenario != Scenario::Restart {
            let others = worst_second_ms(after().filter(|it| !is_struck(it)), event);
            figures.insert("others_worst_second_p99_ms", others.into());
        }
        if each_second {
            let close_up = after().filter(|it| it.sent < event + CLOSE_UP);
            print_timeline(close_up, event, SECOND / 10, &homes);
            print_timeline(after(), event, SECOND, &homes);
        }
        Ok((run, figures, driver.wrong))
    }

    fn script<'a>(&'a self, probe: &'a str, quarter: Duration) -> Result<Script<'a>> {
        let cluster = self.own.as_ref().context("with --url, use --scenario watch")?;
        let is_ours = |node: &Node| node.region == self.layout.regions[0].0;
        let edges = cluster.nodes().into_iter().filter(is_ours).collect();
        Ok(Script { cluster, edges, probe, quarter })
    }

    /// Lists each change in which edges are ready, and in whether the victim leads `probe`.
    fn watch(&self, probe: &str, is_over: &AtomicBool) -> Course {
        let (start, url) = (Instant::now(), &self.layout.regions[0].1[VICTIM].url);
        eprintln!("  from {}, bring about a fault of {url}", jiff::Timestamp::now());
        let direct = self.admin.with_header("tidewater-forward", "never").at(url);
        let (direct, mut changes, mut last) = (direct.with_timeout(SECOND), Vec::new(), None);
        while !is_over.load(Relaxed) {
            let leads = direct.sql(probe, "SELECT 1").is_ok();
            let ready = self.layout.shunned.each_ref().map(|edge| !edge.load(Relaxed));
            if last.replace((ready, leads)) != Some((ready, leads)) {
                changes.push(json!({"ms": ms(start.elapsed()), "ready": ready, "leads": leads}));
            }
            sleep(POLL);
        }
        Course { event: Some(start), figures: Figures::from([("changes", changes.into())]) }
    }

    /// The databases that one edge of the first region leads.
    fn led_by(&self, edge: usize, fleet: &Fleet) -> Result<HashSet<u32>> {
        let direct = self.layout.regions[0].1[edge].with_header("tidewater-forward", "never");
        let body = hrana::encode([("SELECT 1", Vec::new())]);
        let mut found = on_threads(1, async |_| {
            let pool = Pool::new(direct.clone(), super::SIDE_BY_SIDE);
            let ask = async |db| {
                let path = format_args!("/db/{}-{db}/v2/pipeline", self.layout.prefix);
                pool.post(path, &body, |reply| matches!(reply, Ok((200, _))).then_some(db)).await
            };
            let near = (0..fleet.databases()).filter(|db| self.layout.region_of(*db) == 0);
            let asks = stream::iter(near).map(ask).buffer_unordered(super::SIDE_BY_SIDE);
            Ok(asks.filter_map(std::future::ready).collect().await)
        })?;
        Ok(found.remove(0))
    }

    fn follow_readiness(&self, place: usize, url: &str, is_over: &AtomicBool) {
        let client = self.admin.at(url).with_timeout(4 * CHECK_EVERY);
        while !is_over.load(Relaxed) {
            self.layout.shunned[place].store(client.get("/ready").is_err(), Relaxed);
            sleep(CHECK_EVERY);
        }
    }
}

struct Script<'a> {
    cluster: &'a Cluster,
    edges: Vec<Node>,
    /// One of the victim's databases.
    probe: &'a str,
    quarter: Duration,
}

impl Script<'_> {
    fn play(&self, scenario: Scenario, is_over: &AtomicBool) -> Result<Course> {
        let (victim, mut course) = (&self.edges[VICTIM], Course::default());
        let wait = |what: &str, is_done: &dyn Fn() -> bool| {
            while !is_done() {
                ensure!(!is_over.load(Relaxed), "the run ended before {what}: give more --seconds");
                sleep(POLL);
            }
            Ok(())
        };
        if scenario == Scenario::Return {
            self.cluster.kill(&victim.name)?;
            sleep(self.quarter);
        }
        let event = *course.event.insert(Instant::now());
        let mut note = |name, what: &str, is_done: &dyn Fn() -> bool| {
            wait(what, is_done)?;
            course.figures.insert(name, ms(event.elapsed()).into());
            anyhow::Ok(())
        };
        match scenario {
            Scenario::Kill => {
                self.cluster.kill(&victim.name)?;
                note("replaced_after_ms", "a failover", &|| self.is_replaced())?;
            }
            Scenario::Return => {
                self.cluster.start_node(&victim.name)?;
                note("ready_after_ms", "it was ready", &|| self.is_ready(victim))?;
                note("leading_after_ms", "it led", &|| self.leads(victim))?;
            }
            Scenario::Restart => {
                for edge in &self.edges {
                    self.cluster.signal(&edge.name, Signal::TERM)?;
                    let manifest = || self.cluster.manifest();
                    wait("it stopped", &|| {
                        manifest().node(&edge.name).is_ok_and(|it| it.pid.is_none())
                    })?;
                    self.cluster.start_node(&edge.name)?;
                    note("restarted_after_ms", "it was ready", &|| self.is_ready(edge))?;
                    // A balancer needs a check or two to see that.
                    sleep(2 * CHECK_EVERY);
                }
            }
            Scenario::Watch | Scenario::HotWorkspace | Scenario::Overload => {
                unreachable!("those have no script")
            }
            Scenario::Slow => {
                let relapses = std::thread::scope(|scope| {
                    let starving = scope.spawn(|| self.starve(victim, is_over));
                    note("replaced_after_ms", "a handover", &|| self.is_replaced())?;
                    note("unready_after_ms", "it was unready", &|| !self.is_ready(victim))?;
                    let relapses = self.count_relapses(victim, is_over);
                    starving.join().expect("the starving thread").map(|()| relapses)
                })?;
                course.figures.insert("flaps", relapses.into());
            }
        }
        if scenario == Scenario::Kill {
            // A group whose third member won the election is handed on a second later.
            sleep(self.quarter);
            course.figures.insert("homes_led", self.homes_led()?);
        }
        Ok(course)
    }

    fn starve(&self, edge: &Node, is_over: &AtomicBool) -> Result<()> {
        while !is_over.load(Relaxed) {
            self.cluster.pause(&edge.name)?;
            sleep(STARVED[1]);
            self.cluster.resume(&edge.name)?;
            sleep(STARVED[0]);
        }
        Ok(())
    }

    /// How often an edge that was set aside becomes ready or leads again.
    fn count_relapses(&self, edge: &Node, is_over: &AtomicBool) -> u32 {
        let (mut relapses, mut was_back) = (0, false);
        while !is_over.load(Relaxed) {
            let is_back = self.is_ready(edge) || self.leads(edge);
            relapses += u32::from(is_back && !was_back);
            was_back = is_back;
            sleep(CHECK_EVERY);
        }
        relapses
    }

    fn is_ready(&self, edge: &Node) -> bool {
        self.cluster.client().at(&edge.url).get("/ready").is_ok()
    }

    fn leads(&self, edge: &Node) -> bool {
        edge.leads(&self.cluster.client(), self.probe)
    }

    fn is_replaced(&self) -> bool {
        self.edges.iter().enumerate().any(|(place, edge)| place != VICTIM && self.leads(edge))
    }

    /// How many homes each edge leads, once every group has a leader.
    fn homes_led(&self) -> Result<serde_json::Value> {
        let deadline = Instant::now() + ELECTIONS_TIME;
        let groups = loop {
            let status = self.cluster.client().persistently(|client| client.get("/v1/status"))?;
            // The first is the catalog's, which holds no home.
            let groups = status["groups"].as_array().into_iter().flatten().skip(1);
            let groups: Vec<_> = groups.cloned().collect();
            if !groups.is_empty() && groups.iter().all(|group| group["databases"].is_u64()) {
                break groups;
            }
            ensure!(Instant::now() < deadline, "a group has no leader: {status}");
            sleep(POLL);
        };
        let led = |edge: &Node| {
            let led = groups.iter().filter(|group| group["leader"] == *edge.name);
            (edge.name.clone(), led.filter_map(|group| group["databases"].as_u64()).sum::<u64>())
        };
        Ok(self.edges.iter().map(led).collect())
    }
}

fn ms(time: Duration) -> f64 {
    time.as_micros() as f64 / 1000.0
}

/// Sorts samples by the step after the event in which they were sent.
fn by_step<'a>(
    samples: impl Iterator<Item = &'a Sample>,
    event: Instant,
    step: Duration,
) -> BTreeMap<u32, Vec<&'a Sample>> {
    let mut steps = BTreeMap::<_, Vec<_>>::new();
    for sample in samples {
        let number = sample.sent.saturating_duration_since(event).div_duration_f64(step);
        steps.entry(number as u32).or_default().push(sample);
    }
    steps
}

/// A request that was sent to an edge as it died gets no answer, and is counted as a failure.
fn answered_p99_ms<'a>(samples: impl IntoIterator<Item = &'a Sample>) -> f64 {
    p99_ms(samples.into_iter().filter(|it| !it.failed).map(|it| it.took).collect())
}

fn worst_second_ms<'a>(samples: impl Iterator<Item = &'a Sample>, event: Instant) -> f64 {
    by_step(samples, event, SECOND).into_values().map(answered_p99_ms).fold(0.0, f64::max)
}

fn print_timeline<'a>(
    samples: impl Iterator<Item = &'a Sample>,
    event: Instant,
    step: Duration,
    homes: &HashSet<u32>,
) {
    eprintln!("  second, p99 in ms of the second edge's databases and of the others, failures");
    for (number, samples) in by_step(samples, event, step) {
        let failed = samples.iter().filter(|it| it.failed).count();
        let (its, others): (Vec<_>, _) = samples.into_iter().partition(|it| homes.contains(&it.db));
        let ([its, others], at) = ([its, others].map(answered_p99_ms), step * number);
        eprintln!("  {:6.1} {its:8.1} {others:8.1} {failed:6}", at.as_secs_f64());
    }
}

/// The longest time from the event on in which none of these was answered.
fn longest_pause<'a>(samples: impl Iterator<Item = &'a Sample>, event: Instant) -> Duration {
    let mut answers: Vec<_> = samples.map(|it| it.sent + it.took).chain([event]).collect();
    answers.sort_unstable();
    answers.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default()
}

impl Target for Balanced<&Tidewater> {
    type Client = Sampled;

    async fn client(&self, threads: usize) -> Result<Sampled> {
        let inner = self.inner.edges(threads, CONNECTIONS).await;
        Ok(Sampled(Balanced { inner, all: self.all.clone() }, RefCell::default()))
    }

    /// A process that ends takes its count with it.
    fn cpu_seconds(&self) -> Vec<(String, f64)> {
        Vec::new()
    }

    fn lag_seconds(&self) -> Result<f64> {
        self.inner.lag_seconds()
    }
}

impl Client for Sampled {
    async fn send(
        &self,
        fleet: &Fleet,
        request: &Request,
        on_outcome: impl FnOnce(Result<Answer<'_>, Failure>),
    ) {
        let (sent, mut on_outcome) = (Instant::now(), Some(on_outcome));
        while on_outcome.is_some() {
            let note = |outcome: Result<Answer<'_>, Failure>| {
                let took = sent.elapsed();
                let is_unsent =
                    matches!(&outcome, Err(Failure::Refused(why)) if why.starts_with(CANT_CONNECT));
                if let Some(on_outcome) = on_outcome.take_if(|_| !is_unsent || took > CHECK_EVERY) {
                    let (db, is_write, failed) =
                        (request.place.db, request.is_write(), outcome.is_err());
                    self.1.borrow_mut().push(Sample { sent, took, db, is_write, failed });
                    on_outcome(outcome);
                }
            };
            self.0.inner.send(fleet, request, note).await;
        }
    }
}

impl Drop for Sampled {
    fn drop(&mut self) {
        self.0.all.lock().append(self.1.get_mut());
    }
}
