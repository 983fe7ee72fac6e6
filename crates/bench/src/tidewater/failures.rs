//! `tidewater bench --scenario`: an edge of the first region fails under the usual traffic.

use super::Tidewater;
use super::machines::Machines;
use super::scenario::{Figures, Scenario};
use super::stage::{CHECK_EVERY, Stage};
use super::timeline::{Span, ms};
use crate::files;
use crate::measure::{Driver, Measurement};
use crate::traffic::{Stop, Target};
use anyhow::{Result, ensure};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, Instant};

/// The first quarter of a run is calm, up to this.
pub const LONGEST_CALM: Duration = Duration::from_secs(15);
/// The first edge of the region answers the benchmark's own questions.
pub const VICTIM: usize = 1;
pub const COPIED_BYTES: &str = "tidewater_copied_bytes_total";
const CHECKPOINTS: &str = "tidewater_checkpoints_total";
const SURVIVORS: [usize; 2] = [0, 2];
const EDGES: usize = 3;
/// A starved edge is stopped for the first, and then runs for the second.
const STARVED: [Duration; 2] = [Duration::from_millis(130), Duration::from_millis(20)];
/// One that flaps is stopped for the first, and then runs for the second.
const FLAPPING: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(2)];
/// The p99 should be back to the usual this long after an edge has turned slow, unsteady or silent.
const SETTLING: Duration = Duration::from_secs(3);
/// How long the traffic goes on after an edge has taken its groups back, with a cold cache.
const AFTERMATH: Duration = Duration::from_secs(3);
const FILLER_BYTES: u64 = 256 << 10;

struct Script<'a> {
    stage: &'a Stage<'a>,
    machines: &'a dyn Machines,
    quarter: Duration,
    figures: Figures,
    /// Spans whose p99 is to be reported, once their requests have ended.
    spans: Vec<(&'static str, Span)>,
    event: Duration,
}

impl Tidewater {
    /// Returns the whole run's figures and the scenario's.
    pub(super) fn suffer(
        &self,
        scenario: Scenario,
        absence: Option<Duration>,
        driver: &mut Driver<Self>,
    ) -> Result<(Measurement, Figures)> {
        let (machines, stage) = (self.machines()?, &Stage::new(self, driver.fleet)?);
        ensure!(
            stage.timeline.a_database_of(VICTIM).is_some(),
            "an edge leads no database: make more"
        );
        let quarter = (driver.load.time / 4).min(LONGEST_CALM);
        let (run, script) = stage.play(driver, quarter, |calm| {
            let (event, spans) = (calm.end, vec![("p99_before_ms", calm)]);
            let mut script =
                Script { stage, machines, quarter, figures: Figures::new(), spans, event };
            match scenario {
                Scenario::Kill => script.kill(),
                Scenario::Restart => script.restart_in_turn(),
                Scenario::Slow => script.while_stopping(STARVED, Script::follow_starved),
                Scenario::Flap => script.while_stopping(FLAPPING, Script::follow_to_the_end),
                Scenario::Silent => script.silence(),
                _ => script.bring_back(scenario, absence.unwrap_or(quarter)),
            }
            .map(|()| script)
        })?;
        Ok((run, script.conclude(scenario)))
    }
}

/// The figures that every failure has. `is_struck` picks among the first region's `edges`.
pub fn effects(
    stage: &Stage,
    span: Span,
    edges: usize,
    is_struck: impl Fn(usize) -> bool,
) -> Figures {
    let own = stage.timeline.summary(span.clone(), |edge| edge < edges && is_struck(edge));
    let others = stage.timeline.summary(span, |edge| edge < edges && !is_struck(edge));
    let mut figures = Figures::from([
        ("worst_second_p99_ms", own.worst_second_p99_ms.into()),
        ("longest_pause_of_writes_ms", own.longest_pause_ms.into()),
        ("longest_write_ms", own.longest_write_ms.into()),
        ("failed", (own.failed + others.failed).into()),
    ]);
    if !(0..edges).all(is_struck) {
        figures.insert("others_worst_second_p99_ms", others.worst_second_p99_ms.into());
    }
    figures
}

impl Script<'_> {
    fn conclude(mut self, scenario: Scenario) -> Figures {
        for (name, span) in self.spans {
            let near = self.stage.timeline.summary(span, |edge| edge < EDGES);
            self.figures.insert(name, near.p99_ms.into());
        }
        if matches!(scenario, Scenario::Slow | Scenario::Flap | Scenario::Silent) {
            let settled = self.event + SETTLING..self.stage.timeline.now();
            let settled = self.stage.timeline.summary(settled, |edge| edge < EDGES);
            self.figures.insert("p99_after_3_s_ms", settled.p99_ms.into());
            self.figures
                .insert("worst_second_p99_after_3_s_ms", settled.worst_second_p99_ms.into());
        }
        // Requests of the second before were under way.
        let after = self.event - Duration::from_millis(1)..self.stage.timeline.now();
        let is_struck = |edge| edge == VICTIM || scenario == Scenario::Restart;
        self.figures.extend(effects(self.stage, after, EDGES, is_struck));
        self.figures
    }

    fn kill(&mut self) -> Result<()> {
        self.machines.end(&self.url(VICTIM), Signal::KILL)?;
        self.note("replaced_after_ms", "a failover", Self::is_replaced)?;
        // A group whose third member won the election is handed on a second later.
        self.stage.pause(self.quarter)?;
        self.figures.insert("homes_led", self.homes_led()?);
        Ok(())
    }

    /// The event is the start of the edge that was killed.
    fn bring_back(&mut self, scenario: Scenario, absence: Duration) -> Result<()> {
        let (stage, url) = (self.stage, self.url(VICTIM));
        let packed = || stage.counter(SURVIVORS, "tidewater_packed_bytes_total") / 2;
        if scenario == Scenario::LateReturn {
            // A copy begins from the edge's own checkpoint, which must not lack the end of the preload.
            self.fill_until(&[VICTIM], CHECKPOINTS, 2)?;
            self.event = stage.timeline.next_second();
        }
        let (folder, packed_before) = (self.machines.describe(&url)?.1, packed());
        self.machines.end(&url, Signal::KILL)?;
        stage.pause(absence)?;
        self.spans.push(("p99_while_away_ms", self.event + absence / 2..self.event + absence));
        if scenario != Scenario::Return {
            self.figures.insert("filler_bytes", self.outrun_the_log()?.into());
        }
        match scenario {
            Scenario::Rebuild => std::fs::remove_dir_all(&folder)?,
            _ => drop(self.figures.insert("changed_bytes", (packed() - packed_before).into())),
        }

        let (copied, read) = (stage.counter(SURVIVORS, COPIED_BYTES), stage.cluster.device_bytes());
        self.event = stage.timeline.next_second();
        self.machines.start(&url)?;
        let (ready, rate) = stage.rate_during(SURVIVORS, COPIED_BYTES, || {
            self.note("ready_after_ms", "it was ready", |it| it.answers(VICTIM, "/ready"))
        });
        ready?;
        let took =
            self.note("member_after_ms", "the others could do without each other", |it| {
                SURVIVORS.iter().any(|edge| it.answers(*edge, "/ready?stop"))
            })?;
        let copied = stage.counter(SURVIVORS, COPIED_BYTES) - copied;
        self.spans.push(("p99_while_catching_up_ms", self.event..self.event + took));
        self.figures.extend([
            ("copied_bytes", copied.into()),
            (
                "copied_page_bytes",
                stage.counter(SURVIVORS, "tidewater_copied_page_bytes_total").into(),
            ),
            ("copying_bytes_per_second", rate.into()),
            ("read_from_disk_bytes", stage.cluster.device_bytes().saturating_sub(read).into()),
            ("stored_bytes", files::disk_bytes(&folder).into()),
        ]);
        if scenario == Scenario::Rebuild {
            let seconds = took.as_secs_f64() / (copied as f64 / 1e9);
            self.figures.insert("seconds_a_gb", ((seconds * 100.0).round() / 100.0).into());
        }
        self.note("leading_after_ms", "it led", |it| it.stage.leads(VICTIM, VICTIM))?;
        stage.pause(AFTERMATH)
    }

    /// Has the survivors drop log that the victim lacks, as minutes at a full load would. Returns how
    /// many bytes that took.
    fn outrun_the_log(&self) -> Result<u64> {
        // The second checkpoint began after the kill, so any log that goes after it is newer too.
        let dropped = "tidewater_raft_steps_total{step=\"drop_segment\"}";
        let written = self.fill_until(&SURVIVORS, CHECKPOINTS, 2)?
            + self.fill_until(&SURVIVORS, dropped, 1)?;
        self.stage.lag_seconds()?;
        self.stage.pause(AFTERMATH).map(|()| written)
    }

    /// Overwrites one row until a counter has risen so far on each of these edges.
    fn fill_until(&self, edges: &[usize], counter: &str, rise: u64) -> Result<u64> {
        let Tidewater { admin, layout, .. } = self.stage.cluster;
        let (db, mut written) = (format!("filler-{}", layout.prefix), 0);
        admin.persistently(|admin| admin.create(&db, &layout.regions[0].0, None))?;
        let table = "CREATE TABLE IF NOT EXISTS filler (id INTEGER PRIMARY KEY, body BLOB)";
        admin.persistently(|admin| admin.sql(&db, table))?;
        let counts = || edges.iter().map(|edge| self.stage.counter([*edge], counter));
        let (before, deadline) = (Vec::from_iter(counts()), Instant::now() + super::LONGEST_WAIT);
        while counts().zip(&before).any(|(now, before)| now < before + rise) {
            ensure!(Instant::now() < deadline, "{counter} didn't rise under {written} bytes");
            for _ in 0..16 {
                let sql = "REPLACE INTO filler VALUES (1, randomblob(?))";
                admin.persistently(|admin| admin.execute(&db, sql, &[json!(FILLER_BYTES)]))?;
                written += FILLER_BYTES;
            }
        }
        Ok(written)
    }

    /// As the manual's loop for an update does.
    fn restart_in_turn(&mut self) -> Result<()> {
        for edge in 0..EDGES {
            self.stage.wait_until("it could stop", || self.answers(edge, "/ready?stop"))?;
            self.machines.end(&self.url(edge), Signal::TERM)?;
            self.machines.start(&self.url(edge))?;
            self.note("restarted_after_ms", "it was ready", |it| it.answers(edge, "/ready"))?;
            // A balancer needs a check or two to see that.
            sleep(2 * CHECK_EVERY);
        }
        self.stage.pause(AFTERMATH)
    }

    /// Stops the edge and lets it run in turn, for as long as `follow` takes.
    fn while_stopping(
        &mut self,
        [stopped, running]: [Duration; 2],
        follow: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let (machines, url, end) = (self.machines, self.url(VICTIM), &Stop::default());
        let stop_in_turn = move || loop {
            machines.signal(&url, Signal::STOP)?;
            end.comes_within(stopped);
            machines.signal(&url, Signal::CONT)?;
            if end.comes_within(running) {
                return Ok(());
            }
        };
        std::thread::scope(|scope| {
            let stopping = scope.spawn(stop_in_turn);
            let followed = follow(self);
            end.now();
            followed.and(stopping.join().expect("the stopping thread"))
        })
    }

    /// As behind a cut link, nobody hears from it, and none of its connections is closed.
    fn silence(&mut self) -> Result<()> {
        self.while_stopping([super::LONGEST_WAIT; 2], |script| {
            script.note("replaced_after_ms", "a failover", Self::is_replaced)?;
            script.stage.pause(SETTLING + 2 * script.quarter)
        })
    }

    fn follow_to_the_end(&mut self) -> Result<()> {
        self.stage.pause(SETTLING + 3 * self.quarter)
    }

    /// Also counts how often the edge becomes ready or leads again, once it has been set aside.
    fn follow_starved(&mut self) -> Result<()> {
        self.note("replaced_after_ms", "a handover", Self::is_replaced)?;
        self.note("unready_after_ms", "it was unready", |it| !it.answers(VICTIM, "/ready"))?;
        self.stage.is_held.store(false, Relaxed);
        let (mut relapses, mut was_back) = (0, false);
        while !self.stage.end.comes_within(CHECK_EVERY) {
            let is_back = self.answers(VICTIM, "/ready") || self.stage.leads(VICTIM, VICTIM);
            relapses += u32::from(is_back && !was_back);
            was_back = is_back;
        }
        self.figures.insert("flaps", relapses.into());
        Ok(())
    }

    /// Waits until something is so, and reports how long after the event that was.
    fn note(
        &mut self,
        name: &'static str,
        what: &str,
        is_so: impl Fn(&Self) -> bool,
    ) -> Result<Duration> {
        let after = self.stage.wait_until(what, || is_so(self))? - self.event;
        self.figures.insert(name, ms(after).into());
        Ok(after)
    }

    fn url(&self, edge: usize) -> String {
        self.stage.edge(edge).url
    }

    fn answers(&self, edge: usize, path: &str) -> bool {
        self.stage.edge(edge).get(path).is_ok()
    }

    fn is_replaced(&self) -> bool {
        SURVIVORS.iter().any(|edge| self.stage.leads(*edge, VICTIM))
    }

    /// How many homes each edge leads, once every group has a leader.
    fn homes_led(&self) -> Result<Value> {
        let groups = std::cell::RefCell::new(Vec::new());
        self.stage.wait_until("every group had a leader", || {
            let status = self.stage.cluster.admin.get("/v1/status").unwrap_or_default();
            // The first is the catalog's, which holds no home.
            let listed = status["groups"].as_array().into_iter().flatten().skip(1);
            groups.replace(listed.cloned().collect());
            let groups = groups.borrow();
            !groups.is_empty() && groups.iter().all(|group| group["databases"].is_u64())
        })?;
        let groups = groups.take();
        let led = |edge| {
            let name = self.machines.describe(&self.url(edge))?.0;
            let led = groups.iter().filter(|group| group["leader"] == *name);
            let homes: u64 = led.filter_map(|group| group["databases"].as_u64()).sum();
            Ok((name, homes))
        };
        (0..EDGES).map(led).collect()
    }
}
