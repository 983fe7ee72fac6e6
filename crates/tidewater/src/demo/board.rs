//! The demo's live board: a list of jobs that is kept current by one workspace's stream of changes.

use super::workspace::Workspace;
use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_dev::events::{Event, Events};
use tidewater_dev::{Client, Failure};

/// The board was written for this version, and is never updated.
const VERSION: u32 = 1;
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Board {
    stream: Option<Events>,
    last: Event,
    jobs: BTreeMap<i64, Value>,
    changes: u64,
}

impl Board {
    /// Takes events until it has had one change for each write, and must then equal the workspace.
    pub fn catch_up(&mut self, nodes: &[Client], workspace: &Workspace) -> Result<()> {
        let path = format!("/db/{}/schema/{VERSION}/changes?after=0", workspace.name);
        while self.changes < workspace.writes {
            let next = || self.next_event(nodes, &path);
            let event = tidewater_dev::repeat(PATIENCE, Failure::may_pass, next)?;
            self.last = event.context("the board was not told of a write")?;
            for change in self.last.json()?["changes"].as_array().context("no changes")? {
                let row = &change["row"];
                let id = row["id"].as_i64().context("a job with no id")?;
                self.jobs.insert(id, json!([id, row["title"], row["status"], row["price"]]));
                self.changes += 1;
            }
        }
        let (shown, expected) =
            (Value::from_iter(self.jobs.values().cloned()), workspace.rows(VERSION));
        ensure!(shown == expected, "the board shows {shown}, and should show {expected}");
        Ok(())
    }

    pub fn last_change(&self) -> Result<Value> {
        Ok(self.last.json()?["changes"][0].take())
    }

    /// A stream that broke is opened again at any node, after the last event.
    fn next_event(&mut self, nodes: &[Client], path: &str) -> Result<Option<Event>, Failure> {
        let node = nodes.choose(&mut rand::rng()).expect("some nodes");
        let mut stream = match self.stream.take() {
            Some(stream) => stream,
            None => node.listen(path, self.last.id.as_deref())?,
        };
        let event = stream.next_within(PATIENCE)?;
        self.stream = Some(stream);
        Ok(event)
    }
}
