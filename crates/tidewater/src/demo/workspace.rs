//! One of the demo's workspaces: its users' traffic, and what it must hold as a result.

use anyhow::{Result, ensure};
use rand::seq::IndexedRandom;
use serde_json::{Value, json};
use tidewater_dev::Client;

pub const VERSION_1: &str = "
    CREATE TABLE jobs (id INTEGER PRIMARY KEY, title TEXT NOT NULL, status TEXT NOT NULL, price INTEGER);
    CREATE INDEX jobs_by_status ON jobs (status);";
pub const VERSION_2: &str = "
    ALTER TABLE jobs RENAME COLUMN title TO summary;
    ALTER TABLE jobs ADD COLUMN priority INTEGER NOT NULL DEFAULT 3;";

const DEFAULT_PRIORITY: i64 = 3;
const TITLES: [&str; 5] =
    ["Service boiler", "Replace meter", "Fix leaking tap", "Inspect roof", "Rewire kitchen"];
pub const STATUSES: [&str; 3] = ["booked", "done", "on site"];

#[derive(Clone)]
pub struct Job {
    title: &'static str,
    pub status: &'static str,
    pub price: i64,
    priority: i64,
}

#[derive(Clone)]
pub struct Workspace {
    pub name: String,
    /// A job's id is its place here, from 1.
    pub jobs: Vec<Job>,
    pub writes: u64,
    /// Its clients speak this version and the ones before.
    pub newest_version: u32,
}

impl Workspace {
    pub fn new(name: String) -> Self {
        Self { name, jobs: Vec::new(), writes: 0, newest_version: 1 }
    }

    /// What `SELECT * FROM jobs` must give a client of `version`.
    pub fn rows(&self, version: u32) -> Value {
        (1..).zip(&self.jobs).map(|(id, job)| job.row(id, version)).collect()
    }

    /// A client of any version makes one write and reads it back.
    pub fn work(&mut self, nodes: &[Client]) -> Result<()> {
        let version = rand::random_range(1..=self.newest_version);
        let random = &mut rand::rng();
        let is_new = self.jobs.len() < 3 || rand::random_bool(0.2);
        let at = if is_new { self.jobs.len() } else { rand::random_range(0..self.jobs.len()) };
        if is_new {
            let (title, price) = (TITLES[at % TITLES.len()], rand::random_range(8..90) * 5);
            self.jobs.push(Job { title, status: STATUSES[0], price, priority: DEFAULT_PRIORITY });
        }
        let job = &mut self.jobs[at];
        if version > 1 {
            job.priority = rand::random_range(1..=5);
        }
        let (sql, args) = if is_new {
            let sql = format!(
                "INSERT INTO jobs VALUES (?, ?, ?, ?{})",
                ", ?".repeat(version as usize - 1)
            );
            (sql, job.row(at + 1, version))
        } else {
            job.status = STATUSES.choose(random).expect("some statuses");
            job.price += 5;
            let also =
                if version > 1 { format!(", priority = {}", job.priority) } else { "".into() };
            let sql = format!("UPDATE jobs SET status = ?, price = price + 5{also} WHERE id = ?");
            (sql, json!([job.status, at + 1]))
        };
        self.writes += 1;

        // With a key, a write can be sent again even when its outcome is unknown.
        let (db, key) = (format!("{}/schema/{version}", self.name), self.writes.to_string());
        let args = args.as_array().expect("a list");
        at_any(nodes, |node| node.with_header("idempotency-key", &key).execute(&db, &sql, args))?;
        let read = "SELECT * FROM jobs WHERE id = ?";
        let seen = at_any(nodes, |node| node.execute(&db, read, &[json!(at + 1)]))?;
        let expected = json!([job.row(at + 1, version)]);
        ensure!(seen == expected, "{db} showed {seen} after {expected} was written");
        Ok(())
    }
}

impl Job {
    fn row(&self, id: usize, version: u32) -> Value {
        match version {
            1 => json!([id, self.title, self.status, self.price]),
            _ => json!([id, self.title, self.status, self.price, self.priority]),
        }
    }
}

/// Tries random nodes, as a load balancer would.
pub fn at_any<T>(
    nodes: &[Client],
    call: impl Fn(&Client) -> Result<T, tidewater_dev::Failure>,
) -> Result<T> {
    Ok(nodes[0].persistently(|_| call(nodes.choose(&mut rand::rng()).expect("some nodes")))?)
}
