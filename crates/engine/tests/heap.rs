//! The bound on a statement's memory. It must be set before SQLite is used, so it has its own process.

use tidewater_engine::{Context, Engine, MemoryPages, Outcome, bound_statement_memory};
use tidewater_model::Code;
use tidewater_model::sql::{SqlRequest, Statement};

#[test]
fn a_statement_may_use_much_memory_over_time_but_not_at_once() {
    bound_statement_memory();
    let (engine, mut pages) = (Engine::new(), MemoryPages::default());
    let created = engine.create(Context::new(&mut pages, None)).unwrap();
    pages.apply(&created.delta);
    let mut run = |sql: String| {
        let request = SqlRequest::single(Statement::new(sql, Vec::new()));
        engine.run(&request, Context::new(&mut pages, None))
    };

    let values: Vec<_> = (0..100).map(|n| format!("zeroblob(8000000) || {n}")).collect();
    let at_once = run(format!("SELECT length(max({}))", values.join(", ")));
    assert!(matches!(at_once, Outcome::Refused(error) if error.code == Code::TooLarge));

    let in_turn = run("WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 100)
                       SELECT sum(octet_length(zeroblob(8000000) || i)) FROM n"
        .into());
    assert!(matches!(in_turn, Outcome::Done(done) if done.results[0].is_ok()));
}
