//! What the past would cost as page images in the store, an option that was not taken.
//!
//! It builds a workspace on the real engine, and counts the chunks of its image that a question
//! fetches after some writes, for each way of bringing the image up to the moment. Nothing is timed:
//! a wait is the requests that must follow one another, at 20 ms each.
//!
//! `cargo run --release -p tidewater-history --example page_images -- 2000000`

use rand::prelude::*;
use std::collections::BTreeSet;
use tidewater_engine::{
    Commit, Context, Engine, MemoryPages, Outcome, PAGE_BYTES, Page, PageFault, Pages,
};
use tidewater_model::sql::{Command, SqlRequest};

const CHUNK_PAGES: usize = (64 << 10) / PAGE_BYTES;
const REQUEST_SECONDS: f64 = 0.02;
const ROWS_AT_ONCE: u64 = 50_000;
const TABLES: &str = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, code TEXT UNIQUE, crew INTEGER,
        customer INTEGER, notes TEXT);
    CREATE INDEX jobs_by_crew ON jobs(crew); CREATE INDEX jobs_by_customer ON jobs(customer)";

#[derive(Default)]
struct Image {
    pages: MemoryPages,
    /// The chunks that have been read.
    fetched: BTreeSet<usize>,
}

impl Pages for Image {
    fn count(&self) -> u32 {
        self.pages.count()
    }

    fn read(&mut self, number: u32, page: &mut Page) -> Result<(), PageFault> {
        self.fetched.insert(number as usize / CHUNK_PAGES);
        self.pages.read(number, page)
    }
}

impl Image {
    /// On a new engine, so that SQLite has no page cached.
    fn run(&mut self, sql: &str) -> Option<Commit> {
        let (commands, seed) = (vec![Command::Sequence(sql.into())], rand::random());
        let request = SqlRequest { commands, close: true, ..SqlRequest::default() };
        let context = Context { seed, ..Context::new(self, None) };
        let Outcome::Done(done) = Engine::new().run(&request, context) else { panic!("{sql}") };
        assert!(done.results[0].is_ok(), "{:?}", done.results);
        done.commit.inspect(|commit| self.pages.apply(&commit.delta))
    }

    fn requests_for(&mut self, sql: &str) -> usize {
        self.fetched.clear();
        self.run(sql);
        self.fetched.len()
    }
}

fn compressed(bytes: &[u8]) -> usize {
    zstd::bulk::compress(bytes, 1).expect("any bytes compress").len()
}

fn main() {
    let rows: u64 = std::env::args().nth(1).and_then(|it| it.parse().ok()).expect("a row count");
    let (mut image, rng) = (Image::default(), &mut StdRng::seed_from_u64(1));
    let created = Engine::new().create(Context::new(&mut image, None)).expect("a new database");
    image.pages.apply(&created.delta);
    image.run(TABLES);
    for first in (0..rows).step_by(ROWS_AT_ONCE as usize) {
        image.run(&format!(
            "INSERT INTO jobs WITH RECURSIVE n(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n
             LIMIT {ROWS_AT_ONCE}) SELECT i, printf('j%09d', i), i / 100, i % ({rows} / 20),
             hex(randomblob(95)) FROM n"
        ));
    }
    let chunks = image.pages.0.chunks(CHUNK_PAGES);
    let stored: usize = chunks.map(|chunk| compressed(chunk.as_flattened())).sum();
    let size = image.pages.0.len() * PAGE_BYTES;
    println!("{rows} rows take {} MB, and their image {} MB", size / 1_000_000, stored / 1_000_000);
    for (question, filter) in
        [("key", "id = 777"), ("text key", "code = 'j000000777'"), ("index", "customer = 777")]
    {
        let requests = image.requests_for(&format!("SELECT * FROM jobs WHERE {filter}"));
        let wait = requests as f64 * REQUEST_SECONDS;
        println!(
            "By {question}, at the image or with page deltas: {requests} requests, {wait:.2} s"
        );
    }

    image.fetched.clear();
    let (mut deltas, mut changes) = (Vec::new(), Vec::new());
    for writes in 1..=10_000 {
        let [id, customer] = [rows, rows / 20].map(|end| rng.random_range(0..end));
        let sql = match writes % 4 {
            0 => format!(
                "INSERT INTO jobs VALUES (NULL, 'k{writes}', {id} / 100, {customer}, hex(randomblob(95)))"
            ),
            1 => format!("UPDATE jobs SET customer = {customer} WHERE id = {id}"),
            _ => format!("UPDATE jobs SET notes = hex(randomblob(95)) WHERE id = {id}"),
        };
        let commit = image.run(&sql).expect("it writes");
        deltas.extend_from_slice(&commit.delta.0);
        changes.extend_from_slice(&commit.changes.0);
        if [10, 100, 1000, 10_000].contains(&writes) {
            let requests = image.fetched.len();
            println!(
                "Replaying {writes} writes as rows: {requests} requests, {:.1} s one at a time. \
                 Their page deltas take {} bytes each, and their rows {}",
                requests as f64 * REQUEST_SECONDS,
                compressed(&deltas) / writes,
                compressed(&changes) / writes
            );
        }
    }
}
