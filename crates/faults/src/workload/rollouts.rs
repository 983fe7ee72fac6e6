//! An app team that stages each release, widens and pauses it, and then releases or withdraws it.
//! Between the steps it moves and reads its databases. Each migration leaves its number in a table, and
//! adds a column that is named after it.

use super::Workload;
use super::hrana::Stream;
use crate::record::{Answer, Call, Outcome, RolloutStep, Table};
use rand::prelude::*;
use serde_json::json;
use tidewater_dev::Client;

const TIMEOUT_SECONDS: u64 = 20;
const DATABASES: u32 = 3;

impl Workload {
    /// Gives the app up after a change of unknown outcome, which might land on its next version.
    pub(super) fn roll_out(&self, rng: &mut StdRng) {
        let app = format!("{}-staged-{}", self.header.app, self.next_tag());
        self.release_in_stages(rng, &app);
        for db in 0..DATABASES {
            _ = self.rollout_step(rng, &app, RolloutStep::Delete(db));
        }
    }

    fn release_in_stages(&self, rng: &mut StdRng, app: &str) -> Option<()> {
        use RolloutStep::{
            Create, Found, Move, Pause, Query, Read, Release, Stage, Widen, Withdraw,
        };
        for step in [Found].into_iter().chain((0..DATABASES).map(Create)) {
            self.insist(rng, app, step)?;
        }
        let mut version = 2;
        loop {
            let end = if rng.random() { Release(version) } else { Withdraw };
            for steps in [&[Stage(version)][..], &[Widen(version), Pause], &[], &[end]] {
                steps.iter().try_for_each(|step| self.insist(rng, app, *step))?;
                let moved = Move(rng.random_range(0..DATABASES));
                for step in (0..DATABASES).map(Read).chain([moved, Query]) {
                    self.goes_on().then(|| _ = self.rollout_step(rng, app, step))?;
                }
            }
            version += if end == Withdraw { 2 } else { 1 };
            self.rest(rng, 1_000 * u64::from(version));
        }
    }

    /// Repeats a step until every group has it.
    fn insist(&self, rng: &mut StdRng, app: &str, step: RolloutStep) -> Option<()> {
        let is_harmless_later =
            matches!(step, RolloutStep::Found | RolloutStep::Create(_) | RolloutStep::Stage(_));
        while self.goes_on() {
            match self.rollout_step(rng, app, step) {
                Ok(Answer::Done) => return Some(()),
                Err(failure) if failure.code == "OUTCOME_UNKNOWN" && !is_harmless_later => break,
                _ => self.rest(rng, 500),
            }
        }
        None
    }

    fn rollout_step(&self, rng: &mut StdRng, app: &str, step: RolloutStep) -> Outcome {
        let region = self.regions.choose(rng).expect("there are regions").clone();
        let call = Call::Rollout { app: app.into(), step };
        self.ask_any(rng, TIMEOUT_SECONDS, call, |client| take_step(client, app, step, &region))
    }
}

fn take_step(client: &Client, app: &str, step: RolloutStep, region: &str) -> Outcome {
    let name = |db: u32| format!("{app}-{db}");
    let publish =
        |version: u32, body| client.put(&format!("/v1/apps/{app}/versions/{version}"), body);
    let steer = |body| client.post(&format!("/v1/apps/{app}/rollout"), body);
    let reply = match step {
        RolloutStep::Found => publish(1, json!({"sql": "CREATE TABLE ran(version INTEGER)"})),
        RolloutStep::Create(db) => client.create(&name(db), region, Some(app)),
        RolloutStep::Stage(it) => {
            let sql = format!("ALTER TABLE ran ADD c{it}; INSERT INTO ran(version) VALUES ({it})");
            publish(it, json!({"sql": sql, "stage": {"databases": [name(0)]}}))
        }
        RolloutStep::Widen(_) => steer(json!({"databases": [name(1)]})),
        RolloutStep::Pause => steer(json!({"pause": true})),
        RolloutStep::Release(_) => steer(json!({"percent": 100})),
        RolloutStep::Withdraw => steer(json!({"withdraw": true})),
        RolloutStep::Move(db) => client.move_to(&name(db), region),
        RolloutStep::Delete(db) => client.delete(&format!("/v1/databases/{}", name(db))),
        RolloutStep::Read(db) => {
            let mut stream = Stream::new(client, &name(db), None);
            return stream.query("SELECT version FROM ran").map(Answer::Rows);
        }
        RolloutStep::Query => {
            let body = json!({"app": app, "sql": "SELECT * FROM ran LIMIT 0"});
            let columns =
                serde_json::from_value(client.post("/v1/lake/query", body)?["columns"].take());
            let columns = columns.expect("a reply names its columns");
            return Ok(Answer::Rows(Table { snapshot: None, columns, rows: Vec::new() }));
        }
    }?;
    let is_behind = reply["groups_behind"].as_array().is_some_and(|groups| !groups.is_empty());
    Ok(if is_behind { Answer::GroupsBehind } else { Answer::Done })
}
