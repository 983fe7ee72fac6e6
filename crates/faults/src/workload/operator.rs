//! What operators and app teams do to a cluster while it serves: moves, releases, compaction and
//! evacuations.

use super::Workload;
use crate::app;
use crate::record::{Answer, Call, Outcome};
use rand::prelude::*;
use serde_json::{Value, json};
use std::sync::atomic::Ordering::SeqCst;

const TIMEOUT_SECONDS: u64 = 20;

impl Workload {
    pub(super) fn move_a_database(&self, rng: &mut StdRng) {
        self.rest(rng, 2_000);
        let path = format!("/v1/databases/{}/move", self.any_database(rng));
        let body = json!({"region": self.regions.choose(rng)});
        let _ = self.manage(rng, &path, body);
    }

    pub(super) fn release(&self, rng: &mut StdRng) {
        self.rest(rng, 12_000);
        while self.goes_on() && self.publish_next(rng).is_err() {
            self.rest(rng, 1_000);
        }
    }

    pub(super) fn publish_next(&self, rng: &mut StdRng) -> Outcome {
        let version = self.version.load(SeqCst) + 1;
        let path = format!("/v1/apps/{}/versions/{version}", self.header.app);
        let outcome = self.ask_any(rng, TIMEOUT_SECONDS, Call::Publish { version }, |client| {
            client.put(&path, app::release(version)).map(|_| Answer::Done)
        });
        outcome.inspect(|_| self.version.store(version, SeqCst))
    }

    pub(super) fn compact(&self, rng: &mut StdRng) {
        self.rest(rng, 30_000);
        let _ = self.manage(rng, "/v1/lake/compact", json!({}));
    }

    pub(super) fn evacuate_and_reopen(&self, rng: &mut StdRng) {
        self.rest(rng, (self.load.seconds * 500).clamp(1_000, 90_000));
        if self.load.no_evacuations || self.regions.len() < 2 || !self.goes_on() {
            return;
        }
        let region = self.regions.choose(rng).expect("there are regions").clone();
        // Some are called off half way, by the reopening.
        for _ in 0..rng.random_range(1..10) {
            let path = format!("/v1/regions/{region}/evacuate");
            if !self.goes_on() || self.manage(rng, &path, json!({})).is_ok() {
                break;
            }
            self.rest(rng, 1_000);
        }
        self.rest(rng, 5_000);
        let path = format!("/v1/regions/{region}/reopen");
        let mut reopen = || self.manage(rng, &path, json!({})).is_ok();
        while self.persist(&mut reopen).is_none() {
            if !self.goes_on() {
                return self.expect(self.persist(reopen), &format!("{region} can't be reopened"));
            }
        }
    }

    fn manage(&self, rng: &mut StdRng, path: &str, body: Value) -> Outcome {
        let call = Call::Manage { path: path.into() };
        self.ask_any(rng, TIMEOUT_SECONDS, call, |it| it.post(path, body).map(|_| Answer::Done))
    }
}
