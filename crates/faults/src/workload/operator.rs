//! What operators and app teams do to a cluster while it serves: moves, releases, compaction,
//! resharding, evacuations and drains.

use super::Workload;
use crate::app;
use crate::record::{Answer, Call, Outcome};
use rand::prelude::*;
use serde_json::{Value, json};
use std::sync::atomic::Ordering::SeqCst;

const TIMEOUT_SECONDS: u64 = 20;
const MOST_SHARDS: u64 = 32;

impl Workload {
    pub(super) fn move_a_database(&self, rng: &mut StdRng) {
        self.rest(rng, 2_000);
        let path = format!("/v1/databases/{}/move", self.any_database(rng));
        let body = json!({"region": self.regions.choose(rng)});
        let _ = self.manage(rng, &path, body);
    }

    pub(super) fn release(&self, rng: &mut StdRng) {
        self.rest(rng, 12_000);
        while self.goes_on() && !matches!(self.publish_next(rng), Ok(Answer::Done)) {
            self.rest(rng, 1_000);
        }
    }

    pub(super) fn publish_next(&self, rng: &mut StdRng) -> Outcome {
        let version = self.version.load(SeqCst) + 1;
        let path = format!("/v1/apps/{}/versions/{version}", self.header.app);
        let outcome = self.ask_any(rng, TIMEOUT_SECONDS, Call::Publish { version }, |client| {
            let reply = client.put(&path, app::release(version))?;
            Ok(if reply["groups_behind"] == json!([]) {
                Answer::Done
            } else {
                Answer::GroupsBehind
            })
        });
        if matches!(outcome, Ok(Answer::Done)) {
            self.version.store(version, SeqCst);
        }
        outcome
    }

    pub(super) fn compact(&self, rng: &mut StdRng) {
        self.rest(rng, 30_000);
        let _ = self.manage(rng, "/v1/lake/compact", json!({}));
    }

    /// Doubles the lake's shards, about twice in a run.
    pub(super) fn reshard(&self, rng: &mut StdRng) {
        self.rest(rng, self.load.seconds * 700);
        while self.goes_on() && self.double_shards(rng).is_err() {
            self.rest(rng, 1_000);
        }
    }

    fn double_shards(&self, rng: &mut StdRng) -> Outcome {
        let call = Call::Manage { path: "/v1/lake/reshard".into() };
        self.ask_any(rng, TIMEOUT_SECONDS, call, |client| {
            let now = client.get("/v1/lake")?["shards"].as_u64().unwrap_or_default();
            let shards = if 2 * now <= MOST_SHARDS { 2 * now } else { now };
            client.post("/v1/lake/reshard", json!({"shards": shards})).map(|_| Answer::Done)
        })
    }

    pub(super) fn evacuate_and_reopen(&self, rng: &mut StdRng) {
        let region = self.regions.choose(rng).filter(|_| self.regions.len() > 1);
        let region = region.map(|region| format!("/v1/regions/{region}"));
        self.empty_and_refill(rng, region, ["evacuate", "reopen"]);
    }

    pub(super) fn drain_and_add(&self, rng: &mut StdRng) {
        let node = self.dispensable.choose(rng).map(|node| format!("/v1/nodes/{node}"));
        self.empty_and_refill(rng, node, ["drain", "add"]);
    }

    fn empty_and_refill(&self, rng: &mut StdRng, what: Option<String>, [empty, refill]: [&str; 2]) {
        self.rest(rng, (self.load.seconds * 500).clamp(1_000, 90_000));
        let Some(what) = what.filter(|_| self.goes_on() && !self.load.no_evacuations) else {
            return;
        };
        // Some are called off half way.
        for _ in 0..rng.random_range(1..10) {
            if !self.goes_on() || self.manage(rng, &format!("{what}/{empty}"), json!({})).is_ok() {
                break;
            }
            self.rest(rng, 1_000);
        }
        self.rest(rng, 5_000);
        let path = format!("{what}/{refill}");
        let mut undo = || self.manage(rng, &path, json!({})).is_ok();
        while self.persist(&mut undo).is_none() {
            if !self.goes_on() {
                return self
                    .persist(undo)
                    .unwrap_or_else(|| self.give_up(&format!("{path} fails")));
            }
        }
    }

    pub(super) fn manage(&self, rng: &mut StdRng, path: &str, body: Value) -> Outcome {
        let call = Call::Manage { path: path.into() };
        self.ask_any(rng, TIMEOUT_SECONDS, call, |it| it.post(path, body).map(|_| Answer::Done))
    }
}
