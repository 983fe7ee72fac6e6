//! What an idempotency key adds to a write, once a database keeps a whole window of them.
//!
//! `cargo run --release -p tidewater-engine --example keys`

use rand::{Rng, SeedableRng, rngs::StdRng};
use std::time::{Duration, Instant};
use tidewater_engine::{Context, Engine, MemoryPages, Outcome, PAGE_BYTES};
use tidewater_model::sql::{SqlRequest, Statement};
use tidewater_model::{Timestamp, limits::IDEMPOTENCY_KEY_LIFE};

const TIMED: u32 = 100_000;
/// The log has one for each page that a write changes.
const CHECKSUM_BYTES: usize = 4;

struct Database {
    engine: Engine,
    pages: MemoryPages,
    now: Timestamp,
}

impl Database {
    /// The time that it took, and its bytes of log.
    fn write(&mut self, sql: &str, idempotency_key: Option<String>) -> (Duration, usize) {
        let request = SqlRequest::single(Statement::new(sql, Vec::new()));
        let request = SqlRequest { idempotency_key, ..request };
        let context = Context { now: self.now, ..Context::new(&mut self.pages, None) };
        let start = Instant::now();
        let Outcome::Done(done) = self.engine.run(&request, context) else { panic!("not done") };
        let (spent, commit) = (start.elapsed(), done.commit.unwrap());
        self.pages.apply(&commit.delta);
        let checksums = CHECKSUM_BYTES * commit.delta.patches().count();
        (spent, commit.delta.0.len() + commit.changes.0.len() + checksums)
    }
}

fn main() {
    let mut random = StdRng::seed_from_u64(1);
    for window in [1_000, 100_000, 3_000_000] {
        let (engine, mut pages) = (Engine::new(), MemoryPages::default());
        let created = engine.create(Context::new(&mut pages, None)).unwrap();
        pages.apply(&created.delta);
        let mut database = Database { engine, pages, now: Timestamp(1_800_000_000_000_000) };
        database.write("CREATE TABLE t AS SELECT 0 AS n", None);
        let (mut micros, mut bytes) = (0.0, 0);
        for number in 0..window + TIMED {
            database.now = database.now.plus(IDEMPOTENCY_KEY_LIFE / window);
            // Replies of one length would fall exactly on the expired ones, and change fewer bytes.
            let sql = format!(
                "UPDATE t SET n = n + 1 RETURNING '{}' AS a",
                "a".repeat(random.random_range(0..20))
            );
            let [plain, keyed] =
                [None, Some(format!("{number:036}"))].map(|key| database.write(&sql, key));
            if number >= window {
                micros += (keyed.0.as_secs_f64() - plain.0.as_secs_f64()) * 1e6;
                bytes += keyed.1 - plain.1;
            }
        }
        let stored = database.pages.0.len() * PAGE_BYTES / window as usize;
        let (micros, bytes) = (micros / f64::from(TIMED), bytes / TIMED as usize);
        println!("{window:>9} keys a day: {micros:5.1} µs, {bytes} B of log, {stored} B stored");
    }
}
