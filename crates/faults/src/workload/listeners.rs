//! Listeners to a database's changes and to the app's. Each listens for a while at one node, and then
//! resumes at another.

use super::Workload;
use crate::record::{Answer, Call, Heard, Listen, Outcome, Transaction};
use rand::prelude::*;
use serde_json::Value;
use std::time::{Duration, Instant};
use tidewater_dev::Client;

const CONNECTIONS: usize = 8;
const TIMEOUT_SECONDS: u64 = 15;

impl Workload {
    pub(super) fn listen_to_a_database(&self, rng: &mut StdRng) {
        let db = self.any_database(rng);
        self.listen(rng, Some(db));
    }

    pub(super) fn listen_to_the_app(&self, rng: &mut StdRng) {
        self.listen(rng, None);
    }

    /// At times it goes back to an earlier cursor, whose records only the lake has by then.
    fn listen(&self, rng: &mut StdRng, db: Option<String>) {
        let mut cursors = Vec::new();
        for _ in (0..CONNECTIONS).take_while(|_| self.goes_on()) {
            let after = if rng.random_ratio(1, 4) { cursors.choose(rng) } else { cursors.last() };
            let version = self.newest_version().saturating_sub(rng.random_range(0..2)).max(1);
            let version = Some(version).filter(|_| db.is_some() && rng.random_bool(0.5));
            let listen = Listen { db: db.clone(), after: after.cloned(), version };
            let time = Duration::from_millis(rng.random_range(100..4000));
            let hear = |client: &Client| self.hear(client, &listen, time);
            match self.ask_any(rng, TIMEOUT_SECONDS, Call::Listen(listen.clone()), hear) {
                Ok(Answer::Heard(heard)) => cursors.extend(heard.cursor),
                _ => self.rest(rng, 500),
            }
        }
    }

    fn hear(&self, client: &Client, listen: &Listen, time: Duration) -> Outcome {
        let path = match (&listen.db, listen.version) {
            (Some(db), Some(version)) => format!("/db/{db}/schema/{version}/changes"),
            (Some(db), None) => format!("/db/{db}/changes"),
            (None, _) => format!("/v1/apps/{}/changes", self.header.app),
        };
        let (mut events, end) =
            (client.listen(&path, listen.after.as_deref())?, Instant::now() + time);
        let mut transactions = Vec::new();
        while let Some(left) = end.checked_duration_since(Instant::now()) {
            match events.next_within(left) {
                Ok(Some(event)) if event.kind.is_empty() => transactions.push(kept(event.json()?)),
                Ok(_) => {}
                Err(failure) if transactions.is_empty() => return Err(failure),
                Err(_) => break,
            }
        }
        Ok(Answer::Heard(Heard { transactions, cursor: events.last_id }))
    }
}

/// The other tables' rows are large, and say no more.
fn kept(mut event: Value) -> Transaction {
    let mut changes = event["changes"].as_array_mut().map(std::mem::take).unwrap_or_default();
    changes.retain(|change| change["table"] == "entries");
    // The record doesn't say which writes had a trigger finish them.
    let rows = changes.iter_mut().filter_map(|change| change["row"].as_object_mut());
    rows.for_each(|row| _ = row.remove("by_trigger"));
    let version = event.get("app_version").unwrap_or(&event["schema_version"]);
    Transaction {
        db: event["db"].as_str().map(String::from),
        lsn: event["lsn"].as_i64().unwrap_or(-1),
        snapshot: event["snapshot"].as_u64(),
        version: version.as_u64().unwrap_or_default() as u32,
        entries: changes,
    }
}
