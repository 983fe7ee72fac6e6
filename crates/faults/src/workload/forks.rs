//! What support does: forks a database from some moment, scribbles on the fork, and restores it.
//!
//! Scribbles go on while the restore runs. Each changes nothing unless the fork is marked as spoilt,
//! so whenever the restore commits, it must leave exactly the rows that were forked.

use super::Workload;
use super::hrana::Stream;
use crate::app;
use crate::record::{Answer, Call, Fork, ForkStep, Micros, Moment, Note, Outcome, show_time};
use rand::prelude::*;
use serde_json::json;
use std::time::Duration;
use tidewater_dev::{Client, Failure};

const TIMEOUT_SECONDS: u64 = 20;

impl Workload {
    pub(super) fn fork_now_and_then(&self, rng: &mut StdRng) {
        self.rest(rng, 3_000);
        self.fork_and_restore(rng);
    }

    /// Says whether it got as far as reading what it had restored.
    pub(super) fn fork_and_restore(&self, rng: &mut StdRng) -> bool {
        let fork = self.next_fork(rng);
        self.make_and_restore(rng, &fork)
    }

    pub(super) fn next_fork(&self, rng: &mut StdRng) -> Fork {
        let remembered = self.seen.lock().moments.choose(rng).copied();
        Fork {
            name: format!("{}{}{}", self.header.app, crate::record::FORK_INFIX, self.next_tag()),
            source: self.any_database(rng),
            at: remembered.filter(|_| rng.random_ratio(2, 3)).unwrap_or(Moment::Now),
            import: None,
        }
    }

    pub(super) fn make_and_restore(&self, rng: &mut StdRng, fork: &Fork) -> bool {
        let made = self.beside(rng, fork, ForkStep::Make, ForkStep::Peek);
        let is_whole = self.take_fork_step(rng, fork, ForkStep::Read).is_ok();
        let is_queried = is_whole && self.query_fork(rng, fork);
        let is_restored = made.is_ok() && is_whole && self.spoil_and_restore(rng, fork).is_some();
        let is_queried = is_restored && self.query_fork(rng, fork) && is_queried;
        self.persist(|| {
            let deleted = self.take_fork_step(rng, fork, ForkStep::Delete);
            deleted.err().is_none_or(|failure| failure.code == "NOT_FOUND")
        });
        is_restored && is_queried
    }

    /// Analysts see only the databases of an app.
    fn query_fork(&self, rng: &mut StdRng, fork: &Fork) -> bool {
        let step = ForkStep::Query(self.recorder.now() + self.header.skew);
        std::thread::sleep(Duration::from_micros(2 * self.header.skew as u64));
        fork.is_padded() || self.take_fork_step(rng, fork, step).is_ok()
    }

    fn spoil_and_restore(&self, rng: &mut StdRng, fork: &Fork) -> Option<()> {
        let time = self.recorder.now() + self.header.skew;
        std::thread::sleep(Duration::from_micros(2 * self.header.skew as u64));
        self.persist(|| self.take_fork_step(rng, fork, ForkStep::Spoil).is_ok())?;
        // A lock may forbid the values that a deleted row would come back with.
        let scribble = ForkStep::Scribble { deletes: rng.random() };
        let restored = self.beside(rng, fork, ForkStep::Restore(time), scribble);
        self.persist(|| self.take_fork_step(rng, fork, ForkStep::Read).is_ok())?;
        restored.ok().map(drop)
    }

    /// Takes one step, and repeats another until that has ended.
    fn beside(&self, rng: &mut StdRng, fork: &Fork, step: ForkStep, other: ForkStep) -> Outcome {
        let mut own = StdRng::from_rng(rng);
        std::thread::scope(|scope| {
            let main = scope.spawn(move || self.take_fork_step(&mut own, fork, step));
            while !main.is_finished() {
                let _ = self.take_fork_step(rng, fork, other);
                std::thread::sleep(Duration::from_millis(rng.random_range(0..200)));
            }
            main.join().expect("a step doesn't panic")
        })
    }

    fn take_fork_step(&self, rng: &mut StdRng, fork: &Fork, step: ForkStep) -> Outcome {
        let region = self.regions.choose(rng).expect("there are regions");
        let call = Call::Fork { fork: fork.clone(), step };
        let outcome =
            self.ask_any(rng, TIMEOUT_SECONDS, call, |client| match (step, fork.import) {
                (ForkStep::Make, Some(_)) => {
                    self.import(client, fork, region).map(|()| Answer::Done)
                }
                _ => send(client, &self.header.app, fork, step, region),
            });
        if outcome.as_ref().is_err_and(|it| it.message.contains(crate::residency::REFUSAL)) {
            self.note_refusal(rng, fork, region);
        }
        outcome
    }

    /// No database leaves a jurisdiction, so a source that was in one at the refusal still is.
    fn note_refusal(&self, rng: &mut StdRng, fork: &Fork, to: &str) {
        self.persist(|| {
            let (_, client) = self.nodes.choose(rng).expect("a cluster has nodes");
            let client = client.with_timeout(Duration::from_secs(5));
            let source = client.get(&format!("/v1/databases/{}", fork.source)).unwrap_or_default();
            let Some(home) = source["region"].as_str() else { return false };
            let (fork, home, to) = (fork.name.clone(), home.into(), to.into());
            self.recorder.note(Note::ForkRefused { fork, home, to });
            true
        });
    }
}

fn send(client: &Client, app: &str, fork: &Fork, step: ForkStep, region: &str) -> Outcome {
    let (Fork { name, source, at, .. }, is_padded) = (fork, fork.is_padded());
    match step {
        ForkStep::Make => {
            let at = at.to_json().unwrap_or(json!("now"));
            let body = json!({"name": name, "region": region, "at": at});
            client.post(&format!("/v1/history/{source}/fork"), body)?;
        }
        ForkStep::Peek | ForkStep::Read => {
            let sql = if is_padded { app::look_padded() } else { app::look_in(None) };
            return Stream::new(client, name, None).query(&sql).map(Answer::Rows);
        }
        ForkStep::Query(time) => {
            let columns = app::ENTRY_COLUMNS.join(", ");
            let sql = format!("SELECT {columns} FROM entries WHERE _db = '{name}'");
            return Workload::query(client, app, &sql, json!(show_time(time)));
        }
        // The key keeps a late attempt from spoiling what has been restored.
        ForkStep::Spoil => {
            let sql = if is_padded { app::spoil_padded() } else { app::SPOIL.into() };
            client.with_header("idempotency-key", name).script(name, &sql)?
        }
        ForkStep::Scribble { deletes } => {
            client.script(name, app::SCRIBBLES[usize::from(deletes)])?
        }
        ForkStep::Restore(time) => restore(client, name, time)?,
        ForkStep::Delete => client.delete(&format!("/v1/databases/{name}")).map(drop)?,
    }
    Ok(Answer::Done)
}

/// Accepts the releases that blank the ballast, if asked to. Any other refusal is the outcome.
fn restore(client: &Client, name: &str, time: Micros) -> Result<(), Failure> {
    let mut accepted = Vec::new();
    loop {
        let body = json!({"at": show_time(time), "with_releases": accepted});
        let Err(failure) = client.post(&format!("/v1/history/{name}/restore"), body) else {
            return Ok(());
        };
        let number = |text: &str| text.split([' ', '`']).next()?.parse().ok();
        let named: Vec<u32> =
            failure.message.split("--with-release ").skip(1).filter_map(number).collect();
        let is_fair = |version: &u32| app::blanks_ballast(*version) && !accepted.contains(version);
        if failure.code != "CONFLICT" || named.is_empty() || !named.iter().all(is_fair) {
            return Err(failure);
        }
        accepted.extend(named);
    }
}
