//! The paths that each happen once: a connection's first request, a database's creation, and its
//! first request after it went cold. All go over TLS, with a token.

use super::figures::Figures;
use super::sessions::{Session, post};
use super::work::{Work, Workspace};
use super::{CLIENTS, Plan};
use crate::http::Pool;
use crate::nodes::{APP, Nodes, REGION};
use crate::traffic::on_threads;
use anyhow::{Result, ensure};
use serde_json::{Value, json};
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};

const WAY: &str = "https";
const CONNECTIONS: usize = 4000;
/// A path, the databases that one call makes, and the number of calls.
const CREATIONS: [(&str, u32, usize); 2] = [("create-1", 1, 2000), ("create-1000", 1000, 24)];
/// A path, its request, the rows of each database, and the number of databases.
type Waking = (&'static str, Work, u32, usize);
const WAKINGS: [Waking; 4] = [
    ("cold-read-100", Work::Read, 100, 600),
    ("cold-write-100", Work::Write, 100, 600),
    ("cold-read-2000", Work::Read, 2000, 104),
    ("cold-write-2000", Work::Write, 2000, 104),
];

pub fn names() -> impl Iterator<Item = &'static str> {
    ["connect"].into_iter().chain(CREATIONS.map(|it| it.0)).chain(WAKINGS.map(|it| it.0))
}

pub struct Firsts<'a> {
    plan: &'a Plan<'a>,
    next_db: AtomicU32,
    /// The first database of each of [`WAKINGS`] that is wanted.
    sleepers: Vec<(u32, Waking)>,
    checkpoints: Vec<u64>,
}

impl<'a> Firsts<'a> {
    /// Loads the databases that are to go cold, so that a checkpoint can pass while others are timed.
    pub fn prepare(plan: &'a Plan<'a>, nodes: &Nodes) -> Result<Self> {
        let next_db = AtomicU32::new(CLIENTS as u32);
        let mut firsts = Self { plan, next_db, sleepers: Vec::new(), checkpoints: Vec::new() };
        for waking @ (_, _, rows, count) in WAKINGS.into_iter().filter(|it| plan.wants(it.0)) {
            let databases = firsts.take((plan.each(count) * CLIENTS) as u32);
            nodes.admin.persistently(|admin| admin.create_all(&describe(databases.clone())))?;
            on_threads(CLIENTS, async |client| {
                let mut session = admin_session(nodes, client)?;
                for db in databases.clone().skip(client).step_by(CLIENTS) {
                    let workspace = Workspace::new(db, rows);
                    session.run(&workspace, &workspace.load(&plan.rows)).await?;
                }
                Ok(())
            })?;
            firsts.sleepers.push((databases.start, waking));
        }
        firsts.checkpoints = nodes.checkpoints();
        Ok(firsts)
    }

    pub fn measure(&self, nodes: &mut Nodes) -> Result<Vec<Figures>> {
        let mut figures = self.wake(nodes)?;
        if self.plan.wants("connect") {
            figures.push(self.connect(nodes)?);
        }
        for creation in CREATIONS.into_iter().filter(|it| self.plan.wants(it.0)) {
            figures.push(self.create(nodes, creation)?);
        }
        Ok(figures)
    }

    fn take(&self, count: u32) -> Range<u32> {
        let first = self.next_db.fetch_add(count, Ordering::Relaxed);
        first..first + count
    }

    /// A full handshake, and a read.
    fn connect(&self, nodes: &Nodes) -> Result<Figures> {
        let databases = self.take(CLIENTS as u32);
        nodes.admin.persistently(|admin| admin.create_all(&describe(databases.clone())))?;
        Figures::measure(("connect", WAY), nodes, CLIENTS, async |client| {
            let (mut workspace, rows) =
                (Workspace::new(databases.start + client as u32, 1), &self.plan.rows);
            admin_session(nodes, client)?.run(&workspace, &workspace.load(rows)).await?;
            let mut latencies = Vec::new();
            for turn in 0..self.plan.each(CONNECTIONS) {
                let read = workspace.next(rows, Work::Read);
                latencies.push(admin_session(nodes, turn)?.run(&workspace, &read).await?);
            }
            Ok(latencies)
        })
    }

    /// The call, and then a first write to the last database that it made.
    fn create(
        &self,
        nodes: &Nodes,
        (path, count, calls): (&'static str, u32, usize),
    ) -> Result<Figures> {
        Figures::measure((path, WAY), nodes, CLIENTS, async |client| {
            let url = &nodes.urls()[client % nodes.urls().len()];
            let pool = Pool::new(nodes.endpoint(url, nodes.admin_token.as_deref())?, 1);
            let (mut session, mut latencies) = (admin_session(nodes, client + 1)?, Vec::new());
            for databases in (0..self.plan.each(calls)).map(|_| self.take(count)) {
                let last = Workspace::new(databases.end - 1, 1);
                let body = json!({"databases": describe(databases)});
                let (reply, took) =
                    post(&pool, "/v1/databases", body.to_string().as_bytes()).await?;
                let reply: Value = serde_json::from_slice(&reply)?;
                ensure!(reply["failed"] == json!([]), "{}", reply["failed"][0]);
                latencies.push(took + session.run(&last, &last.load(&self.plan.rows)).await?);
            }
            Ok(latencies)
        })
    }

    fn wake(&self, nodes: &mut Nodes) -> Result<Vec<Figures>> {
        if self.sleepers.is_empty() {
            return Ok(Vec::new());
        }
        if !self.plan.is_trial() {
            eprintln!("Waiting for the edges to checkpoint, and restarting them");
            nodes.wait_for_checkpoints_after(&self.checkpoints)?;
        }
        nodes.chill_edges()?;
        let wake = |&(first, (path, work, rows, count)): &(u32, Waking)| {
            Figures::measure((path, WAY), nodes, CLIENTS, async |client| {
                let mut session = admin_session(nodes, client)?;
                session.warm().await;
                let mut latencies = Vec::new();
                for db in (first..).skip(client).step_by(CLIENTS).take(self.plan.each(count)) {
                    let mut workspace = Workspace::new(db, rows);
                    let request = workspace.next(&self.plan.rows, work);
                    latencies.push(session.run(&workspace, &request).await?);
                }
                Ok(latencies)
            })
        };
        self.sleepers.iter().map(wake).collect()
    }
}

pub fn describe(databases: Range<u32>) -> Vec<Value> {
    let one = |db| json!({"name": Workspace::new(db, 0).name(), "region": REGION, "app": APP});
    databases.map(one).collect()
}

/// Successive turns go to successive edges.
fn admin_session(nodes: &Nodes, turn: usize) -> Result<Session> {
    let urls = nodes.urls();
    Ok(Session::http(nodes.endpoint(&urls[turn % urls.len()], nodes.admin_token.as_deref())?))
}
