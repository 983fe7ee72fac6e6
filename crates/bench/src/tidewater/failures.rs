//! `tidewater bench --scenario`: an edge of the first region fails under the usual traffic.
//!
//! The generator acts as a balancer does: it follows `/ready`, and takes a request elsewhere only if
//! it couldn't connect. Waits are timed from when a request is sent.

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
        let cluster = self.own.as_ref().context("a scenario needs the benchmark's own cluster")?;
        let is_ours = |node: &Node| node.region == self.layout.regions[0].0;
        let edges: Vec<_> = cluster.nodes().into_iter().filter(is_ours).collect();
        let homes = self.led_by(VICTIM, fleet)?;
        let probe = homes.iter().next().context("the edge leads no database: make more")?;
        let probe = format!("{}-{probe}", self.layout.prefix);
        let time = load.time.min(LONGEST_RUN);
        let script = Script { cluster, edges: &edges, probe: &probe, quarter: time / 4 };

        let target = Balanced { inner: self, all: Arc::default() };
        let mut driver = Driver { target: &target, fleet, load, each_second, wrong: 0 };
        let (calm, is_over) = (Instant::now() + warm_up(time), &AtomicBool::new(false));
        let (run, course) = std::thread::scope(|scope| {
            for (place, edge) in edges.iter().enumerate() {
                scope.spawn(move || self.follow_readiness(place, edge, is_over));
            }
            let playing = scope.spawn(|| {
                sleep(warm_up(time) + script.quarter);
                script.play(scenario, is_over)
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
        let before = near().filter(|it| (calm..calm + script.quarter).contains(&it.sent));
        let after = || near().filter(|it| it.sent + it.took >= event);
        let writes = after().filter(is_struck).filter(|it| it.is_write && !it.failed);
        figures.extend([
            ("p99_before_ms", p99_ms(before.map(|it| it.took).collect()).into()),
            ("worst_second_p99_ms", worst_second_ms(after().filter(is_struck), event).into()),
            ("longest_pause_of_writes_ms", ms(longest_pause(writes, event)).into()),
            ("failed", after().filter(|it| it.failed).count().into()),
        ]);
        if scenario != Scenario::Restart {
            let others = worst_second_ms(after().filter(|it| !is_struck(it)), event);
            figures.insert("others_worst_second_p99_ms", others.into());
        }
        Ok((run, figures, driver.wrong))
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

    fn follow_readiness(&self, place: usize, edge: &Node, is_over: &AtomicBool) {
        let client = self.admin.at(&edge.url).with_timeout(4 * CHECK_EVERY);
        while !is_over.load(Relaxed) {
            self.layout.shunned[place].store(client.get("/ready").is_err(), Relaxed);
            sleep(CHECK_EVERY);
        }
    }
}

struct Script<'a> {
    cluster: &'a Cluster,
    edges: &'a [Node],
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
                for edge in self.edges {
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
            Scenario::HotWorkspace | Scenario::Overload => unreachable!("no edge fails in those"),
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
            let status = self.cluster.client().persistently(|client| client.get("/v1/status"))?;
            course.figures.insert("homes_led", self.homes_led(&status));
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

    fn homes_led(&self, status: &serde_json::Value) -> serde_json::Value {
        let led = |edge: &Node| {
            // The first is the catalog's, which holds no home.
            let groups = status["groups"].as_array().into_iter().flatten().skip(1);
            let led = groups.filter(|group| group["leader"] == *edge.name);
            (edge.name.clone(), led.filter_map(|group| group["databases"].as_u64()).sum::<u64>())
        };
        self.edges.iter().map(led).collect()
    }
}

fn ms(time: Duration) -> f64 {
    time.as_micros() as f64 / 1000.0
}

fn worst_second_ms<'a>(samples: impl Iterator<Item = &'a Sample>, event: Instant) -> f64 {
    let mut seconds = BTreeMap::<u64, Vec<_>>::new();
    for sample in samples {
        let second = sample.sent.saturating_duration_since(event).as_secs();
        seconds.entry(second).or_default().push(sample.took);
    }
    seconds.into_values().map(p99_ms).fold(0.0, f64::max)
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
        let inner = self.inner.client(threads).await?;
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
