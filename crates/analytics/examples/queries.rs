//! Fills a lake with jobs and their customers, and serves SQL on it for `tests/analysts/bench.py`.
//!
//! Usage: `queries CHANGES DATABASES CORES NODES`. It prints one line of JSON when it is ready, and
//! ends with its input. The store is in memory, so this measures the work of a node with warm files.

#[allow(dead_code)]
#[path = "../tests/sql/lab.rs"]
mod lab;

use lab::{Lab, encode, table};
use rand::prelude::*;
use serde_json::json;
use tidewater_model::Value;
use tidewater_model::changes::Op;
use tidewater_model::record::Event;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CUSTOMERS: i64 = 10;
const CHANGES_A_TRANSACTION: usize = 4;
const CHANGES_A_COMMIT: usize = 200_000;
const STATES: [&str; 6] = ["new", "scheduled", "en route", "on site", "done", "invoiced"];

struct Traffic {
    random: SmallRng,
    words: Vec<String>,
    /// The highest job id in each database.
    jobs: Vec<i64>,
}

impl Traffic {
    fn text(&mut self, words: usize) -> Value {
        let word = |_| &*self.words[(self.random.random::<f64>().powi(3) * 5000.0) as usize];
        (0..words).map(word).collect::<Vec<_>>().join(" ").as_str().into()
    }

    fn customers(&mut self, lab: &mut Lab, db: usize) {
        let mut changes = Vec::new();
        for id in 0..CUSTOMERS {
            let city = format!("city {}", self.random.random_range(0..200));
            encode(&mut changes, 2, Op::Insert, &[id.into(), self.text(2), city.as_str().into()]);
        }
        lab.log(db as u64, Event::Write, changes);
    }

    /// Four changes in five are updates, and busy databases are far busier than quiet ones.
    fn transaction(&mut self, lab: &mut Lab) {
        let db = (self.random.random::<f64>().powi(2) * self.jobs.len() as f64) as usize;
        let mut changes = Vec::new();
        for _ in 0..CHANGES_A_TRANSACTION {
            let is_new = self.jobs[db] == 0 || self.random.random_bool(0.2);
            self.jobs[db] += i64::from(is_new);
            let id =
                if is_new { self.jobs[db] } else { self.random.random_range(1..=self.jobs[db]) };
            let row = [
                id.into(),
                self.random.random_range(0..CUSTOMERS).into(),
                (*STATES.choose(&mut self.random).unwrap()).into(),
                Value::Real(f64::from(self.random.random_range(0..200_000)) / 100.0),
                self.random.random_range(0..480i64).into(),
                self.text(4),
                self.text(16),
            ];
            encode(&mut changes, 1, if is_new { Op::Insert } else { Op::Update }, &row);
        }
        lab.log(db as u64, Event::Write, changes);
    }
}

#[tokio::main]
async fn main() {
    let numbers: Vec<usize> = std::env::args().skip(1).map(|it| it.parse().unwrap()).collect();
    let [changes, databases, cores, nodes] = numbers[..] else {
        panic!("see the top of this file")
    };
    let jobs = table(1, "jobs", &["id", "customer", "state", "price", "minutes", "title", "notes"]);
    let mut lab =
        Lab::start(nodes as u32, vec![jobs, table(2, "customers", &["id", "name", "city"])]).await;

    let mut random = SmallRng::seed_from_u64(1);
    let mut word =
        |_| (0..random.random_range(3..10)).map(|_| random.random_range('a'..='z')).collect();
    let words = (0..5000).map(&mut word).collect();
    let mut traffic = Traffic { random, words, jobs: vec![0; databases] };
    (0..databases).for_each(|db| traffic.customers(&mut lab, db));
    let mut snapshots = Vec::new();
    for _ in 0..changes.div_ceil(CHANGES_A_COMMIT) {
        (0..CHANGES_A_COMMIT / CHANGES_A_TRANSACTION).for_each(|_| traffic.transaction(&mut lab));
        snapshots.push(lab.commit().await);
    }
    lab.compact().await;

    let analysts: Vec<_> = (0..nodes).map(|node| lab.analyst(node, cores, 8 << 30, true)).collect();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, analysts[0].0.clone()).into_future());
    println!("{}", json!({"url": url, "snapshots": snapshots, "newest": lab.commit().await}));
    tokio::io::copy(&mut tokio::io::stdin(), &mut tokio::io::sink()).await.unwrap();
}
