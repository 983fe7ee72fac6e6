//! `tidewater bench --past MB`: how long support's first question about a large workspace takes.
//!
//! Both lake nodes are restarted before each question, and each store request takes 20 ms. The moment
//! has scattered updates before it and after it, and each answer must be what the home gave then.

use crate::Options;
use crate::cpu::tree_seconds;
use crate::restores::{in_parts, restart_lake, start_cold};
use anyhow::{Result, ensure};
use rand::prelude::*;
use serde_json::{Value, json};
use std::process::ExitCode;
use std::time::Instant;
use tidewater_dev::{Client, Cluster};
use tidewater_model::Timestamp;
use tidewater_model::config::Role;

const TABLES: &str = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, code TEXT UNIQUE, crew INTEGER,
        customer INTEGER, notes TEXT);
    CREATE INDEX jobs_by_crew ON jobs(crew); CREATE INDEX jobs_by_customer ON jobs(customer)";
/// With its entries in the indexes.
const ROW_BYTES: u64 = 280;
const UPDATES: usize = 2000;

/// A kind of question: its name, how often it is asked, and its SQL about a random row.
type Kind = (&'static str, usize, fn(id: u64, customers: u64) -> String);

const KINDS: [Kind; 6] = [
    ("row by key", 20, |id, _| format!("SELECT * FROM jobs WHERE id = {id}")),
    ("first page", 20, |_, _| {
        "SELECT *, (SELECT count(*) FROM (SELECT 1 FROM jobs NOT INDEXED LIMIT 10001))
         FROM jobs ORDER BY rowid LIMIT 50"
            .into()
    }),
    ("row by text key", 10, |id, _| {
        format!("SELECT * FROM jobs WHERE code = printf('j%09d', {id})")
    }),
    ("index, 100 neighbours", 10, |id, _| format!("SELECT * FROM jobs WHERE crew = {}", id / 100)),
    ("index, 20 scattered", 10, |id, customers| {
        format!("SELECT * FROM jobs WHERE customer = {}", id % customers)
    }),
    ("whole scan", 1, |_, _| "SELECT sum(unicode(notes)) FROM jobs".into()),
];

#[derive(Debug, clap::Args)]
#[group(id = "past_choice")]
pub struct Choice {
    /// Time first reads of the past instead, in one workspace of this size
    #[arg(long, value_name = "MB", conflicts_with_all = ["url", "rate", "against", "paths", "restore"])]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=8000))]
    pub past: Option<u64>,
    /// Ask each kind of question at most this often
    #[arg(long, value_name = "N", requires = "past", value_parser = clap::value_parser!(u16).range(1..))]
    questions: Option<u16>,
}

pub fn run(options: &Options, megabytes: u64, seed: u64) -> Result<ExitCode> {
    let program = options.program.clone().map_or_else(std::env::current_exe, Ok)?;
    let flags = ["--regions", "1", "--latency", "0", "--store-latency", "20"];
    let cluster = Cluster::start(program, &flags)?;
    let (client, rng) = (cluster.client().with_timeout(None), &mut StdRng::seed_from_u64(seed));
    let rows = megabytes * 1_000_000 / ROW_BYTES;
    let customers = rows / 20;
    client.persistently(|client| client.publish("bench", 1, TABLES))?;
    client.persistently(|client| client.create("large", "us-east", Some("bench")))?;
    in_parts(&client, 0..rows, |first, end| {
        format!(
            "INSERT INTO jobs WITH RECURSIVE n(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n
             WHERE i + 1 < {end}) SELECT i, printf('j%09d', i), i / 100, i % {customers},
             hex(randomblob(95)) FROM n"
        )
    })?;
    update(&client, rng, rows)?;
    let (at, mut questions) = (Timestamp::now(), Vec::new());
    let most = options.past.questions.map_or(usize::MAX, usize::from);
    for (kind, times, sql) in KINDS {
        for _ in 0..times.min(most) {
            let sql = sql(rng.random_range(0..rows), customers);
            // The home may refuse a scan of the largest, as it takes too long.
            match client.patiently(|client| client.sql("large", &sql)) {
                Ok(answer) => questions.push((kind, sql, answer)),
                Err(refusal) => println!("{kind:<22} is left out, since the home says: {refusal}"),
            }
        }
    }
    update(&client, rng, rows)?;
    start_cold(&cluster, &client)?;
    let bytes = client.get("/v1/databases/large")?["size_bytes"].take();
    let stored = client.get("/v1/lake")?["bytes"].take();
    println!("{rows} rows in {bytes} bytes at the home, and {stored} in the lake");

    let mut figures = Vec::new();
    for questions in questions.chunk_by(|a, b| a.0 == b.0) {
        let (kind, mut waits, mut cpu) = (questions[0].0, Vec::new(), 0.0);
        for (_, sql, answer) in questions {
            restart_lake(&cluster, &client)?;
            let (before, began) = (lake_cpu_seconds(&cluster), Instant::now());
            let got = client.patiently(|client| client.sql(&format!("large/at/{at}"), sql))?;
            waits.push(began.elapsed().as_secs_f64());
            cpu += (lake_cpu_seconds(&cluster) - before) / questions.len() as f64;
            ensure!(got == *answer, "the answer to {sql} is wrong");
        }
        waits.sort_by(f64::total_cmp);
        let (count, median, slowest) =
            (waits.len(), waits[waits.len() / 2], waits[waits.len() - 1]);
        println!(
            "{kind:<22} median {median:.2} s, slowest of {count} {slowest:.2} s, lake CPU {cpu:.2} s"
        );
        figures.push(json!({"kind": kind, "seconds": waits, "lake_cpu_seconds": cpu}));
    }
    if options.json {
        let report = json!({"seed": seed, "bytes": bytes, "lake_bytes": stored, "reads": figures});
        println!("{report}");
    }
    Ok(ExitCode::SUCCESS)
}

fn update(client: &Client, rng: &mut StdRng, rows: u64) -> Result<()> {
    for _ in 0..UPDATES / 20 {
        let ids: Value = (0..20).map(|_| rng.random_range(0..rows)).collect();
        let sql = format!(
            "UPDATE jobs SET notes = hex(randomblob(95))
             WHERE id IN (SELECT value FROM json_each('{ids}'))"
        );
        client.patiently(|client| client.sql("large", &sql))?;
    }
    Ok(())
}

fn lake_cpu_seconds(cluster: &Cluster) -> f64 {
    let lakes = cluster.nodes().into_iter().filter(|node| node.role == Role::Lake);
    lakes.flat_map(|node| node.pid).map(tree_seconds).sum()
}
