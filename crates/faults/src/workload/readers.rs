//! Clients of the lake: one that follows the change feed, and others that read past moments, each
//! several times, at several nodes and as it ages.

use super::Workload;
use super::hrana::Stream;
use crate::app;
use crate::record::{Answer, Call, Look, Moment, Outcome, SECOND, Table, Via};
use rand::prelude::*;
use serde_json::{Value, json};
use std::time::Duration;
use tidewater_dev::{Client, Failure};

const REMEMBERED_MOMENTS: usize = 60;
const TIMEOUT_SECONDS: u64 = 15;

impl Workload {
    pub(super) fn follow_feed(&self, rng: &mut StdRng) {
        let after = self.seen.lock().snapshot;
        if let Ok(Answer::Rows(table)) = self.read_feed(rng, after, None) {
            let mut seen = self.seen.lock();
            seen.snapshot = after.max(table.snapshot.unwrap_or_default());
            for row in &table.rows {
                let db = table.cell(row, "_db").as_str().unwrap_or_default();
                let tip = seen.tips.entry(db.into()).or_default();
                *tip = table.cell(row, "n").as_i64().unwrap_or_default().max(*tip);
            }
            drop(seen);
            // The very time of a commit, and the instant before it, are where mistakes would be.
            let time = table.rows.choose(rng).and_then(|row| table.time(row));
            if let Some(time) = time.filter(|_| rng.random_ratio(1, 3)) {
                let moment = Moment::Time(time - rng.random_range(0..=1));
                self.remember(rng, moment);
            }
        }
        std::thread::sleep(Duration::from_millis(rng.random_range(0..600)));
    }

    pub(super) fn read_the_past(&self, rng: &mut StdRng) {
        let (newest, start, remembered) = {
            let seen = self.seen.lock();
            (seen.snapshot, seen.start, seen.moments.choose(rng).copied())
        };
        let recent = Moment::Time(start.1.max(self.recorder.now() - rng.random_range(0..SECOND)));
        let db = Some(self.any_database(rng));
        let _ = match (rng.random_range(0..100), remembered) {
            (0..15, _) => self.ask_any(rng, TIMEOUT_SECONDS, Call::LakeStatus, lake_status),
            (15..25, _) => self.look_back(rng, None, Moment::Now),
            (25..35, Some(Moment::Snapshot(to))) => {
                // A jump in ids ends just after a multiple of 256, and only its last id is a bound.
                let back = if to % 256 == 1 { 1 } else { 2 };
                self.read_feed(rng, start.0.max(to.saturating_sub(back)), Some(to))
            }
            (35..45, Some(moment)) => self.look_back(rng, None, moment),
            (45..80, Some(moment)) => self.look_back(rng, db, moment),
            (roll, _) => {
                let moment = if roll % 2 == 0 { recent } else { Moment::Snapshot(newest) };
                self.remember(rng, moment);
                self.look_back(rng, db.filter(|_| roll % 3 > 0), moment)
            }
        };
        self.rest(rng, 300);
    }

    pub(super) fn look_back(&self, rng: &mut StdRng, db: Option<String>, at: Moment) -> Outcome {
        let newest = self.newest_version();
        let version = Some(newest).filter(|_| db.is_some() && rng.random_ratio(1, 6));
        let call = Call::Look(Look { db: db.clone(), at, version, via: Via::Sql });
        let at = at.to_json().unwrap_or_default();
        self.ask_any(rng, TIMEOUT_SECONDS, call, |client| match db {
            None => self.query_entries(client, &app::look("e._db = t._db"), at),
            Some(db) => {
                let path = format!("{db}/at/{}", at.to_string().trim_matches('"'));
                Stream::new(client, &path, version).query(&app::look_in(version)).map(Answer::Rows)
            }
        })
    }

    fn read_feed(&self, rng: &mut StdRng, after: u64, to: Option<u64>) -> Outcome {
        let sql = format!("SELECT * FROM history.entries WHERE _snapshot > {after}");
        // Waiting long for a paused node would pass for lag, and risk falling behind retention.
        let timeout = if rng.random_ratio(1, 4) { TIMEOUT_SECONDS } else { 4 };
        self.ask_any(rng, timeout, Call::Feed { after, to }, |it| {
            self.query_entries(it, &sql, json!(to))
        })
    }

    /// For SQL whose first `*` stands for the entries' columns. The first version has not retyped the value yet, so
    /// a blob in it is refused, and this then reads it as the refusal advises. A release may rename it in between.
    fn query_entries(&self, client: &Client, sql: &str, at: Value) -> Outcome {
        let ask = |sql: &str| Self::query(client, &self.header.app, sql, at.clone());
        match ask(sql) {
            Err(refusal) if refusal.message.contains("as_written(value_1)") => {
                match ask(&sql.replacen('*', "* REPLACE (as_written(value_1) AS value_1)", 1)) {
                    Err(refusal) if refusal.code == "BAD_REQUEST" => ask(sql),
                    outcome => outcome,
                }
            }
            outcome => outcome,
        }
    }

    pub(super) fn query(client: &Client, app: &str, sql: &str, at: Value) -> Outcome {
        let reply = client.query(app, sql, at)?;
        let table: Result<Table, _> = serde::Deserialize::deserialize(&reply);
        table.map(Answer::Rows).map_err(|_| Failure::new(200, &reply))
    }

    /// Replaces the last places seldom, so some moments are kept until they are past retention.
    fn remember(&self, rng: &mut StdRng, moment: Moment) {
        let moments = &mut self.seen.lock().moments;
        if moments.len() < REMEMBERED_MOMENTS {
            moments.push(moment);
        } else if rng.random_ratio(1, 3) {
            let mut place = || rng.random_range(0..REMEMBERED_MOMENTS);
            moments[place().min(place())] = moment;
        }
    }
}

fn lake_status(client: &Client) -> Outcome {
    let reply = client.get("/v1/lake")?;
    let number = |key: &str| reply[key].as_u64().ok_or_else(|| Failure::new(200, &reply));
    let (snapshot, oldest_snapshot) = (number("snapshot")?, number("oldest_snapshot")?);
    Ok(Answer::Lake { snapshot, oldest_snapshot, files: number("files")? })
}
