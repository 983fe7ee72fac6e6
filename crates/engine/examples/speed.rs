//! Times one-row requests over 20,000 databases of one app, with a switch of tenant for each.
//!
//! `cargo run --release -p tidewater-engine --example speed`

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::sync::Arc;
use std::time::Instant;
use tidewater_engine::{App, Budget, Context, Engine, MemoryPages, Outcome};
use tidewater_model::Value;
use tidewater_model::sql::{SqlRequest, Statement};
use tidewater_schema::{Migration, publish};

const DATABASES: usize = 20_000;
const ROWS: i64 = 50;
const REQUESTS: u32 = 200_000;
const SCHEMA: &str = "
    CREATE TABLE jobs(id INTEGER PRIMARY KEY, status TEXT, due INT, notes TEXT);
    CREATE INDEX jobs_by_status ON jobs(status, due);
    CREATE INDEX jobs_by_due ON jobs(due);
    WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 50)
    INSERT INTO jobs SELECT i, 'open', i, hex(randomblob(110)) FROM n";

fn main() {
    tidewater_engine::bound_statement_memory();
    let migration = Migration { sql: SCHEMA.into(), ..Migration::default() };
    let app = App::from_iter([Arc::new(publish(&App::default(), &migration).unwrap())]);
    let (engine, mut first) = (Engine::new(), MemoryPages::default());
    let created = engine.create(Context::new(&mut first, Some(&app))).unwrap();
    first.apply(&created.delta);
    let mut databases = vec![first; DATABASES];
    let mut random = StdRng::seed_from_u64(1);

    for (name, sql) in [
        ("point read", "SELECT * FROM jobs WHERE id = ?1"),
        ("update", "UPDATE jobs SET notes = ?3 WHERE id = ?1"),
        ("indexed update", "UPDATE jobs SET status = 'done', due = ?2 WHERE id = ?1"),
        ("insert", "INSERT INTO jobs(status, due, notes) VALUES ('open', ?2, ?3)"),
    ] {
        let parameters = (1..=3).rfind(|n| sql.contains(&format!("?{n}"))).unwrap();
        let (mut spent, mut delta_bytes, mut change_bytes) = (Vec::new(), 0, 0);
        for _ in 0..REQUESTS {
            let notes = Value::Text((0..220).map(|_| random.random_range(b'a'..=b'z')).collect());
            let args = [
                random.random_range(1..=ROWS).into(),
                random.random_range(0..1 << 30).into(),
                notes,
            ];
            let request = SqlRequest::single(Statement::new(sql, args[..parameters].to_vec()));
            let pages = &mut databases[random.random_range(0..DATABASES)];

            let start = Instant::now();
            let context = Context { budget: Budget::Inline, ..Context::new(pages, Some(&app)) };
            let Outcome::Done(done) = engine.run(&request, context) else { panic!("not done") };
            spent.push(start.elapsed());

            assert!(done.results[0].is_ok());
            if let Some(commit) = done.commit {
                pages.apply(&commit.delta);
                delta_bytes += commit.delta.0.len();
                change_bytes += commit.changes.0.len();
            }
        }
        let [delta, changes] = [delta_bytes, change_bytes].map(|bytes| bytes / REQUESTS as usize);
        spent.sort();
        let median = spent[spent.len() / 2];
        println!("{name:15} median {median:>8.2?}  delta {delta:4} B  changes {changes:4} B");
    }
}
