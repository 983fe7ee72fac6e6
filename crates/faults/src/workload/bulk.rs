//! A database of another app, whose every release rewrites all its rows. That takes an upgrade too
//! large for one record, while one client writes to it and reads it, at home and in the past.

use super::Workload;
use super::hrana::Stream;
use crate::record::{Answer, BulkStep, Call, Outcome, SECOND, show_time};
use anyhow::Result;
use rand::prelude::*;
use serde_json::json;
use std::sync::atomic::Ordering::SeqCst;
use tidewater_dev::Client;

const TIMEOUT_SECONDS: u64 = 15;
const ROWS_IN_A_MIB: i64 = 1_000;
/// The rows, those that the first row's version doesn't explain, that version, and the writes.
const SUMMARY: &str = "SELECT count(*) AS all_rows,
    sum(CASE WHEN b.mark = b.id * one.version AND length(b.words) = 1000 THEN 0 ELSE 1 END) AS odd,
    max(one.version) AS version, sum(b.hits) AS hits FROM bulk b JOIN bulk one ON one.id = 1";

impl Workload {
    /// The name of both the app and its database.
    fn bulk(&self) -> String {
        format!("{}-bulk", self.header.app)
    }

    pub(super) fn fill_bulk(&self, client: &Client, rng: &mut StdRng) -> Result<()> {
        let name = self.bulk();
        anyhow::ensure!(self.persist(|| self.publish_bulk(rng).is_ok()).is_some(), "can't publish");
        client.persistently(|client| client.create(&name, &self.regions[0], Some(&name)))?;
        for mib in 0..self.load.bulk_mib {
            let (first, last) = (mib * ROWS_IN_A_MIB + 1, (mib + 1) * ROWS_IN_A_MIB);
            let sql = format!(
                "WITH ids(id) AS (SELECT {first} UNION ALL SELECT id + 1 FROM ids WHERE id < {last})
                 INSERT OR IGNORE INTO bulk SELECT id, 1, id, 0, hex(randomblob(500)) FROM ids"
            );
            client.persistently(|client| client.sql(&name, &sql))?;
        }
        self.recorder.note(crate::record::Note::BulkFilled(self.load.bulk_mib * ROWS_IN_A_MIB));
        Ok(())
    }

    pub(super) fn release_bulk(&self, rng: &mut StdRng) {
        self.rest(rng, (self.load.seconds * 200).min(40_000));
        while self.goes_on() && self.publish_bulk(rng).is_err() {
            self.rest(rng, 1_000);
        }
        if rng.random() {
            let path = format!("/v1/databases/{}/move", self.bulk());
            let body = json!({"region": self.regions.choose(rng)});
            let _ = self.manage(rng, &path, body);
        }
    }

    fn publish_bulk(&self, rng: &mut StdRng) -> Outcome {
        let version = self.bulk_version.load(SeqCst) + 1;
        let sql = match version {
            1 => {
                "CREATE TABLE bulk(id INTEGER PRIMARY KEY, version INTEGER, mark INTEGER,
                     hits INTEGER, words TEXT)"
            }
            _ => {
                "UPDATE bulk SET version = version + 1, mark = mark + id, words = hex(randomblob(500))"
            }
        };
        let path = format!("/v1/apps/{}/versions/{version}", self.bulk());
        let outcome =
            self.ask_any(rng, TIMEOUT_SECONDS, Call::Bulk(BulkStep::Publish(version)), |it| {
                it.put(&path, json!({"sql": sql})).map(|_| Answer::Done)
            });
        outcome.inspect(|_| self.bulk_version.store(version, SeqCst))
    }

    pub(super) fn use_bulk(&self, rng: &mut StdRng) {
        self.rest(rng, 400);
        let ago =
            rng.random_range(0..SECOND * self.load.retention_seconds) >> rng.random_range(0..8);
        let time = self.seen.lock().start.1.max(self.recorder.now() - ago);
        let newest = self.bulk_version.load(SeqCst);
        let step = match rng.random_range(0..20) {
            0..9 => BulkStep::Write(rng.random_range(1..=self.load.bulk_mib * ROWS_IN_A_MIB)),
            9..18 => BulkStep::Read(rng.random_range(newest.max(2) - 1..=newest)),
            18 => BulkStep::Past(time),
            _ => BulkStep::Query(time),
        };
        let _ = self.take_bulk_step(rng, step);
    }

    /// The last release must reach the home, and the lake must agree with it.
    pub(super) fn settle_bulk(&self, rng: &mut StdRng) -> Option<()> {
        let read = BulkStep::Read(self.bulk_version.load(SeqCst));
        self.persist(|| self.take_bulk_step(rng, read).is_ok())?;
        let time = self.recorder.now() + self.header.skew;
        [BulkStep::Past(time), BulkStep::Query(time), read]
            .into_iter()
            .try_for_each(|step| self.persist(|| self.take_bulk_step(rng, step).is_ok()))
    }

    fn take_bulk_step(&self, rng: &mut StdRng, step: BulkStep) -> Outcome {
        let name = self.bulk();
        self.ask_any(rng, TIMEOUT_SECONDS, Call::Bulk(step), |client| {
            let (path, version, sql) = match step {
                BulkStep::Query(time) => {
                    return Self::query(client, &name, SUMMARY, json!(show_time(time)));
                }
                BulkStep::Past(time) => {
                    (format!("{name}/at/{}", show_time(time)), None, SUMMARY.into())
                }
                BulkStep::Read(version) => (name, Some(version), SUMMARY.into()),
                BulkStep::Write(id) => {
                    (name, Some(1), format!("UPDATE bulk SET hits = hits + 1 WHERE id = {id}"))
                }
                BulkStep::Publish(_) => unreachable!("releases have a thread of their own"),
            };
            Stream::new(client, &path, version).query(&sql).map(Answer::Rows)
        })
    }
}
