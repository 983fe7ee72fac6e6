//! The busiest and slowest databases and statements of the last minute, and `GET /v1/top`.
//!
//! Each node samples the requests that its own clients send to homes. A request that isn't picked
//! touches nothing that threads share.

mod sampler;
mod table;

use axum::extract::{Query, State};
use axum::{Json, routing::get};
use parking_lot::Mutex;
use sampler::Sampler;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};
use table::{MOST_LISTED, Order, Sums, Table};
use tidewater_model::config::{NodeConfig, Role};
use tidewater_model::sql::{Command, SqlRequest};
use tidewater_model::{Code, Result};
use tidewater_net::{Net, Service};
use tidewater_schema::sql::without_values;

const SLICE: Duration = Duration::from_secs(10);
const SLICES: u32 = 6;
const TEXT_BYTES: usize = 2000;
/// How many of a request's statements are read, and after how much of their text no further one is.
const STATEMENTS: usize = 16;
const READ_BYTES: usize = 4000;
/// Clients put these around their batches, where they say nothing.
const FRAMING: [&str; 3] = ["BEGIN", "COMMIT", "ROLLBACK"];
const ANSWER_TIME: Duration = Duration::from_secs(2);

thread_local!(static SAMPLER: RefCell<Sampler> = Sampler::new(Instant::now()).into());

#[derive(Clone, Default, Serialize, Deserialize)]
struct Tables {
    databases: Table,
    statements: Table,
}

impl Tables {
    fn merge(&mut self, other: &Self, factor: f64) {
        self.databases.merge(&other.databases, factor);
        self.statements.merge(&other.statements, factor);
    }
}

pub struct Top {
    net: Net,
    started: Instant,
    /// Oldest first, each with when it began.
    slices: Mutex<VecDeque<(Instant, Arc<Tables>)>>,
}

impl Top {
    pub fn start(net: Net) -> Arc<Self> {
        let top = Arc::new(Self { net, started: Instant::now(), slices: Mutex::default() });
        let server = top.clone();
        top.net.answer(Service::Top, 8, move |_, ()| std::future::ready(server.rates()));
        top
    }

    pub fn routes(self: &Arc<Self>) -> axum::Router {
        axum::Router::new().route("/v1/top", get(list)).with_state(self.clone())
    }

    pub fn note(&self, database: &str, request: &SqlRequest, took: Duration, now: Instant) {
        let Some(requests) = SAMPLER.with_borrow_mut(|it| it.weigh(took, now)) else { return };
        let (text, longest_seconds) = (text_of(request), took.as_secs_f64());
        let seconds = requests * longest_seconds;
        let sums = Sums { requests, seconds, longest_seconds, longest_in: database.into() };
        let mut slices = self.slices.lock();
        if slices.back().is_none_or(|(began, _)| now >= *began + SLICE) {
            slices.retain(|(began, _)| now < *began + SLICES * SLICE);
            slices.push_back((now, Arc::default()));
        }
        let tables = Arc::make_mut(&mut slices.back_mut().expect("one was added").1);
        tables.databases.add(sums.longest_in.clone(), &sums);
        if !text.is_empty() {
            tables.statements.add(text.into(), &sums);
        }
    }

    /// This node's sums, for each second.
    fn rates(&self) -> Tables {
        let mut slices = self.slices.lock().clone();
        slices.retain(|(began, _)| began.elapsed() < (SLICES + 1) * SLICE);
        let oldest = slices.front().map_or(Duration::ZERO, |(began, _)| began.elapsed());
        let span = self.started.elapsed().min(oldest.max(SLICES * SLICE));
        let mut all = Tables::default();
        slices.iter().for_each(|(_, slice)| all.merge(slice, 1.0 / span.as_secs_f64().max(1.0)));
        all.databases.cut_back();
        all.statements.cut_back();
        all
    }
}

/// A request's different statements, without their values.
fn text_of(request: &SqlRequest) -> String {
    let statements = request.commands.iter().take(STATEMENTS).flat_map(|command| {
        let (one, steps) = match command {
            Command::Execute(statement) => (Some(&statement.sql), &[][..]),
            Command::Sequence(sql) | Command::Describe(sql) => (Some(sql), &[][..]),
            Command::Batch(steps) => (None, &steps[..]),
            Command::GetAutocommit => (None, &[][..]),
        };
        one.into_iter().chain(steps.iter().map(|step| &step.statement.sql))
    });
    let (mut texts, mut read): (Vec<String>, Vec<&String>) = Default::default();
    for sql in statements.take(STATEMENTS) {
        if read.contains(&sql) {
            continue;
        }
        read.push(sql);
        let text = without_values(sql);
        if !texts.contains(&text) {
            texts.push(text);
        }
        if texts.iter().map(String::len).sum::<usize>() >= TEXT_BYTES
            || read.iter().map(|sql| sql.len()).sum::<usize>() >= READ_BYTES
        {
            break;
        }
    }
    let is_framing = |text: &String| {
        let verb = text.split(' ').next().unwrap_or_default();
        !text.contains(';') && FRAMING.iter().any(|it| it.eq_ignore_ascii_case(verb))
    };
    if !texts.iter().all(is_framing) {
        texts.retain(|text| !is_framing(text));
    }
    let mut text = texts.join("; ");
    text.truncate(text.floor_char_boundary(TEXT_BYTES));
    text
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Wanted {
    limit: Option<usize>,
}

async fn list(State(top): State<Arc<Top>>, Query(wanted): Query<Wanted>) -> Result<Json<Value>> {
    let limit = wanted.limit.unwrap_or(10);
    if !(1..=MOST_LISTED).contains(&limit) {
        return Err(Code::BadRequest.error(format!("give a limit from 1 to {MOST_LISTED}")));
    }
    let (net, config) = (&top.net, top.net.config());
    let ask = async |node: &NodeConfig| {
        let time = ANSWER_TIME + 4 * net.round_trip(node.id);
        net.call::<_, Tables>(node.id, Service::Top, &(), time).await.map_err(|_| node.name.clone())
    };
    let nodes = config.nodes.iter().filter(|node| node.role != Role::Store);
    let (mut all, mut unheard) = (Tables::default(), Vec::new());
    for answer in futures::future::join_all(nodes.map(&ask).collect::<Vec<_>>()).await {
        match answer {
            Ok(tables) => all.merge(&tables, 1.0),
            Err(name) => unheard.push(name),
        }
    }
    let lists = |table: &Table, key: &str| {
        let rows = |order| -> Vec<_> {
            table.first(order, limit).into_iter().map(|(name, sums)| row(key, name, sums)).collect()
        };
        json!({"busiest": rows(Order::Requests), "slowest": rows(Order::MeanTime)})
    };
    let (databases, statements) = (lists(&all.databases, "db"), lists(&all.statements, "sql"));
    Ok(Json(json!({"databases": databases, "statements": statements, "unheard": unheard})))
}

/// A statement's `db` is where it took longest.
fn row(key: &str, name: &str, sums: &Sums) -> Value {
    let round = |number: f64| (number * 100.0).round() / 100.0;
    let mut row = json!({
        "db": &*sums.longest_in,
        "requests_per_second": round(sums.requests),
        "mean_ms": round(1000.0 * sums.seconds / sums.requests),
        "longest_ms": round(1000.0 * sums.longest_seconds),
    });
    row[key] = name.into();
    row
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::message::<Tables>("top");
}
