//! `tidewater bench --listeners N`: what idle listeners cost an edge, what they cost the writes to other
//! databases, and how soon a write's event follows its reply.
//!
//! All listeners are at one edge, over HTTP/2 with TLS and a token. Writes go to every edge in turn.

use crate::http::{Endpoint, Pool};
use crate::nodes::{APP, Nodes, REGION, Setup};
use crate::rows::Cell;
use crate::{Options, hrana};
use anyhow::{Context, Result, anyhow, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::Range;
use std::process::ExitCode;
use std::rc::Rc;
use std::time::{Duration, Instant};
use tokio::task::{LocalSet, spawn_local};

const STREAMS_ON_A_CONNECTION: usize = 10;
/// The databases that are written to: so many with listeners, and so many without.
const WRITTEN: usize = 200;
const PHASE_TIME: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Choice {
    /// Open this many streams of changes at one edge instead, spread over --databases, and time events
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    #[arg(conflicts_with_all = ["url", "against", "paths", "restore", "past", "versions"])]
    pub listeners: Option<u32>,
}

/// For each write, when each of its events came.
type Arrivals = Rc<RefCell<HashMap<u64, Vec<Instant>>>>;

struct Run {
    nodes: Nodes,
    listeners: usize,
    databases: usize,
    rate: u32,
}

pub fn run(options: &Options, listeners: u32) -> Result<ExitCode> {
    let setup = Setup { secure: true, program: options.program.clone(), ..Setup::default() };
    let databases = options.databases.unwrap_or(listeners).min(listeners) as usize;
    let (nodes, rate) = (Nodes::start(setup)?, options.rate.first().copied().unwrap_or(1000));
    let run = Run { nodes, listeners: listeners as usize, databases, rate };
    run.create()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (tasks, arrivals) = (LocalSet::new(), Arrivals::default());
    let rest = || tasks.block_on(&runtime, async { tokio::time::sleep(PHASE_TIME).await });
    let write = |kind| run.with_cores(|| tasks.block_on(&runtime, run.write(kind)));

    // The first writes to a database cost more.
    write("quiet").0?;
    let ((alone, cores_alone), ((), idle_cores_alone)) = (write("quiet"), run.with_cores(rest));
    let (memory, opening) = (run.nodes.resident_bytes(), Instant::now());
    alone.and(tasks.block_on(&runtime, run.listen(&arrivals)))?;
    let (opening, ((), idle_cores)) = (opening.elapsed(), run.with_cores(rest));
    let bytes_a_listener = run.nodes.resident_bytes().saturating_sub(memory) / u64::from(listeners);
    let ((beside, cores_beside), (replies, cores_heard)) = (write("quiet"), write("heard"));
    tasks.block_on(&runtime, async { tokio::time::sleep(Duration::from_secs(2)).await });
    let replies = beside.and(replies)?;
    let mut delays = run.delays(&replies, &arrivals)?;
    let ack_p99_ms =
        quantile_ms(&mut Vec::from_iter(replies.iter().map(|it| it.end - it.start)), 0.99);

    let mut delay_ms = |share| quantile_ms(&mut delays, share);
    let micros = |cores: f64| (cores * 1e6 / f64::from(rate)).round();
    let figures = json!({
        "listeners": listeners, "databases": databases, "writes_per_second": rate,
        "opening_seconds": opening.as_secs_f64(), "bytes_a_listener": bytes_a_listener,
        "idle_cores": idle_cores, "idle_cores_without_listeners": idle_cores_alone,
        "event_p50_ms": delay_ms(0.5), "event_p99_ms": delay_ms(0.99), "event_max_ms": delay_ms(1.0),
        "ack_p99_ms": ack_p99_ms,
        "cpu_us_a_write_without_listeners": micros(cores_alone),
        "cpu_us_a_write_beside_listeners": micros(cores_beside),
        "cpu_us_a_write_that_is_heard": micros(cores_heard),
    });
    if options.json {
        println!("{figures}")
    } else {
        println!("{figures:#}")
    }
    Ok(ExitCode::SUCCESS)
}

fn quantile_ms(times: &mut [Duration], share: f64) -> f64 {
    times.select_nth_unstable(((times.len() - 1) as f64 * share) as usize).1.as_secs_f64() * 1e3
}

impl Run {
    fn create(&self) -> Result<()> {
        let admin = &self.nodes.admin;
        let sql = "CREATE TABLE notes (id INTEGER PRIMARY KEY, write INTEGER, body TEXT)";
        admin.persistently(|admin| admin.publish(APP, 1, sql))?;
        let heard = (0..self.databases).map(|number| format!("heard-{number}"));
        let names = heard.chain((0..WRITTEN).map(|number| format!("quiet-{number}")));
        let all = Vec::from_iter(names.map(|it| json!({"name": it, "region": REGION, "app": APP})));
        all.chunks(1000).try_for_each(|some| admin.persistently(|admin| admin.create_all(some)))?;
        self.nodes.catch_up()
    }

    /// With the cores that the three edges used meanwhile.
    fn with_cores<T>(&self, work: impl FnOnce() -> T) -> (T, f64) {
        let used = || -> f64 {
            self.nodes.cpu_seconds().iter().filter(|it| it.0 == "edge").map(|it| it.1).sum()
        };
        let (before, began) = (used(), Instant::now());
        (work(), (used() - before) / began.elapsed().as_secs_f64())
    }

    async fn listen(&self, arrivals: &Arrivals) -> Result<()> {
        let edge = self.endpoints()?.remove(0).speaking_http2();
        let databases = Vec::from_iter((0..self.listeners).map(|it| it % self.databases));
        let connections = stream::iter(databases.chunks(STREAMS_ON_A_CONNECTION));
        connections
            .map(|some| connect(&edge, some, arrivals))
            .buffer_unordered(16)
            .try_collect()
            .await
    }

    fn endpoints(&self) -> Result<Vec<Endpoint>> {
        let token = self.nodes.admin_token.as_deref();
        self.nodes.urls().iter().map(|url| self.nodes.endpoint(url, token)).collect()
    }

    fn database_of(&self, write: usize) -> usize {
        write % WRITTEN.min(self.databases)
    }

    /// Returns when each write was sent and answered.
    async fn write(&self, kind: &str) -> Result<Vec<Range<Instant>>> {
        let pools = Vec::from_iter(self.endpoints()?.into_iter().map(|it| Pool::new(it, 64)));
        let (pools, began) = (&pools, tokio::time::Instant::now());
        let write = async |number: usize| {
            tokio::time::sleep_until(began + Duration::from_secs(number as u64) / self.rate).await;
            let sql = "INSERT INTO notes (write, body) VALUES (?, hex(randomblob(100)))";
            let body = hrana::encode([(sql, vec![Cell::Integer(number as i64)])]);
            let path = format!("/db/{kind}-{}/v2/pipeline", self.database_of(number));
            let (pool, sent) = (&pools[number % pools.len()], Instant::now());
            let done = pool
                .post(format_args!("{path}"), &body, |it| it.and_then(hrana::decode).map(drop))
                .await;
            done.map(|()| sent..Instant::now())
                .map_err(|failure| anyhow!("a write failed: {failure:?}"))
        };
        try_join_all((0..self.rate as usize * PHASE_TIME.as_secs() as usize).map(write)).await
    }

    /// An event that came before its write's reply has none.
    fn delays(&self, replies: &[Range<Instant>], arrivals: &Arrivals) -> Result<Vec<Duration>> {
        let mut delays = Vec::new();
        for (number, reply) in replies.iter().enumerate() {
            let came = arrivals.borrow_mut().remove(&(number as u64)).unwrap_or_default();
            let due = (self.listeners - self.database_of(number)).div_ceil(self.databases);
            ensure!(came.len() == due, "write {number} had {} events, and not {due}", came.len());
            delays.extend(came.iter().map(|at| at.saturating_duration_since(reply.end)));
        }
        Ok(delays)
    }
}

async fn connect(edge: &Endpoint, databases: &[usize], arrivals: &Arrivals) -> Result<()> {
    let (mut sender, connection) = h2::client::handshake(edge.dial().await?).await?;
    spawn_local(connection);
    let mut replies = Vec::new();
    for number in databases {
        let request = http::Request::get(format!("{}/db/heard-{number}/changes", edge.url));
        let request =
            request.header("authorization", edge.authorization.clone().context("a token")?);
        sender = sender.ready().await?;
        replies.push(sender.send_request(request.body(())?, true)?.0);
    }
    for reply in try_join_all(replies).await? {
        ensure!(reply.status().is_success(), "a listener was refused with {}", reply.status());
        spawn_local(hear(reply.into_body(), arrivals.clone()));
    }
    Ok(())
}

async fn hear(mut body: h2::RecvStream, arrivals: Arrivals) -> Option<()> {
    let mut unread = Vec::new();
    loop {
        let piece = body.data().await?.ok()?;
        body.flow_control().release_capacity(piece.len()).ok()?;
        unread.extend(piece);
        while let Some(end) = unread.iter().position(|byte| *byte == b'\n') {
            if let Some(data) = unread[..end].strip_prefix(b"data: ") {
                let event: Value = serde_json::from_slice(data).ok()?;
                let write = event["changes"][0]["row"]["write"].as_u64();
                write.inspect(|it| {
                    arrivals.borrow_mut().entry(*it).or_default().push(Instant::now())
                });
            }
            unread.drain(..=end);
        }
    }
}
