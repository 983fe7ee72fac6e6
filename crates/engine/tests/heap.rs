//! The bounds on a statement's time and memory. They must be set before SQLite is used, so these
//! tests have their own process.

use std::sync::Arc;
use std::time::Duration;
use tidewater_engine::*;
use tidewater_model::limits::TRANSACTION_TIME;
use tidewater_model::sql::{Command, SqlRequest, Statement};
use tidewater_model::{Code, Value};

struct Database(Engine, MemoryPages);

impl Database {
    fn with(script: &str) -> Self {
        bound_statement_memory();
        let (engine, mut pages) = (Engine::new(), MemoryPages::default());
        let created = engine.create(Context::new(&mut pages, None)).unwrap();
        pages.apply(&created.delta);
        let commands = vec![Command::Sequence(script.into())];
        let request = SqlRequest { commands, ..SqlRequest::default() };
        let Outcome::Done(done) = engine.run(&request, Context::new(&mut pages, None)) else {
            panic!("the script was refused")
        };
        done.results[0].as_ref().unwrap();
        done.commit.inspect(|commit| pages.apply(&commit.delta));
        Self(engine, pages)
    }

    /// The code of its error, if it has one.
    fn run(&mut self, sql: &str, budget: Budget, client: Option<Client>) -> Result<(), String> {
        let (request, client) =
            (SqlRequest::single(Statement::new(sql, Vec::new())), client.map(Arc::new));
        let context =
            Context { budget, client: client.as_ref(), ..Context::new(&mut self.1, None) };
        match self.0.run(&request, context) {
            Outcome::Done(done) => {
                let result = done.results[0].as_ref();
                assert!(result.is_ok() || done.commit.is_none(), "a failed statement committed");
                result.map(drop).map_err(|error| error.code.clone())
            }
            Outcome::Refused(error) => Err(error.code.name().into()),
            Outcome::OverBudget => Err("over budget".into()),
            _ => panic!("nothing else holds the database"),
        }
    }
}

#[test]
fn a_statement_may_use_much_memory_over_time_but_not_at_once() {
    let mut database = Database::with("SELECT 1");
    let values: Vec<_> = (0..100).map(|n| format!("zeroblob(8000000) || {n}")).collect();
    let at_once = format!("SELECT length(max({}))", values.join(", "));
    assert_eq!(database.run(&at_once, Budget::Full, None), Err("TOO_LARGE".into()));

    let in_turn = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 100)
                   SELECT sum(octet_length(zeroblob(8000000) || i)) FROM n";
    assert_eq!(database.run(in_turn, Budget::Full, None), Ok(()));
}

fn repeat(text: &str, times: usize) -> String {
    format!("replace(printf('%.*c', {times}, '.'), '.', '{text}')")
}

fn numbered(count: usize, item: impl Fn(usize) -> String) -> String {
    (1..=count).map(item).collect::<Vec<_>>().join(", ")
}

/// Left alone, each would run for minutes or for ever, and most of them within one step.
fn endless_statements() -> Vec<String> {
    let count = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n)";
    let search = |what: &str, table: &str, query: String| {
        format!("SELECT {what} FROM {table} WHERE {table} MATCH {query}")
    };
    let doubling = numbered(15, |n| format!("c{n} AS (SELECT a.x FROM c{0} a, c{0} b)", n - 1));
    let list = numbered(1000, |n| n.to_string());
    vec![
        format!("{count} SELECT count(*) FROM n"),
        format!("{count} INSERT INTO t SELECT i FROM n WHERE i < 0"),
        format!("SELECT {} LIKE '%' || {} || 'b'", repeat("a", 4_000_000), repeat("a", 40_000)),
        format!("SELECT {} GLOB '*[' || {} || ']'", repeat("a", 4_000_000), repeat("b", 40_000)),
        format!("SELECT trim({}, {} || 'a')", repeat("a", 4_000_000), repeat("b", 4_000_000)),
        "SELECT json_patch(keys, replace(keys, 'k', 'j')) FROM wide".into(),
        search("snippet(five, 0, '[', ']', '', 5)", "five", "'a'".into()),
        search("bm25(five)", "five", repeat("a ", 100) + "||" + &repeat("a ", 900)),
        search("1", "five", format!("'NEAR(' || {} || ')'", repeat("a ", 1000))),
        search("offsets(four)", "four", repeat("a ", 500)),
        search("matchinfo(four, 's')", "four", repeat("a ", 1000)),
        format!("WITH c0 AS (SELECT 1 IN ({list}) AS x), {doubling} SELECT * FROM c15"),
        format!("WITH {} SELECT 1", numbered(300_000, |n| format!("c{n} AS (SELECT 1)"))),
    ]
}

fn with_long_values() -> Database {
    let words = repeat("a ", 300_000);
    Database::with(&format!(
        "CREATE TABLE t(x);
         CREATE VIRTUAL TABLE four USING fts4(body); INSERT INTO four VALUES ({words});
         CREATE VIRTUAL TABLE five USING fts5(body); INSERT INTO five VALUES ({words});
         CREATE TABLE wide AS
         WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 300000)
         SELECT json_group_object('k' || i, i) AS keys FROM n"
    ))
}

#[test]
fn every_kind_of_long_statement_is_stopped_and_leaves_its_connection_sound() {
    let mut database = with_long_values();
    for sql in endless_statements() {
        let nearly_expired = Client::new("acme", TRANSACTION_TIME - Duration::from_millis(200));
        let start = &sql[..sql.len().min(100)];
        assert_eq!(database.run(&sql, Budget::Inline, None), Err("over budget".into()), "{start}");
        let ended = database.run(&sql, Budget::Full, Some(nearly_expired));
        assert_eq!(ended, Err("TOO_LARGE".into()), "{start}");
        let sound = "SELECT 1 FROM five, four WHERE five MATCH 'a' AND four MATCH 'a'";
        assert_eq!(database.run(sound, Budget::Full, None), Ok(()), "{start}");
    }
}

#[test]
fn a_statement_ends_when_its_client_leaves() {
    let Database(engine, mut pages) = Database::with("CREATE TABLE t(x)");
    let request = SqlRequest::single(Statement::new(&endless_statements()[1], Vec::new()));
    let client = Arc::new(Client::new("acme", Duration::ZERO));
    let outcome = std::thread::scope(|scope| {
        scope.spawn(|| {
            std::thread::sleep(Duration::from_millis(50));
            client.leave();
        });
        engine.run(&request, Context { client: Some(&client), ..Context::new(&mut pages, None) })
    });
    assert!(matches!(outcome, Outcome::Refused(error) if error.code == Code::Unavailable));
}

#[test]
fn planning_survives_a_lack_of_memory_wherever_it_comes() {
    let columns = numbered(1000, |n| format!("c{n}"));
    let insert =
        format!("INSERT INTO wide({columns}) VALUES ({});", numbered(1000, |_| "0".into()));
    let mut database = Database::with(&format!(
        "CREATE TABLE t(x); CREATE TABLE wide({columns});
         CREATE TRIGGER fills AFTER INSERT ON t BEGIN {} END",
        insert.repeat(60)
    ));
    // Each longer statement is refused a little earlier in the copying of the trigger.
    for padding in (0..4000).step_by(100) {
        assert_eq!(database.run("SELECT * FROM t", Budget::Full, None), Ok(()));
        let sql = format!("INSERT INTO t VALUES ('{}')", " ".repeat(padding));
        assert_eq!(database.run(&sql, Budget::Inline, None), Err("over budget".into()));
    }
}

#[test]
fn large_values_are_kept_off_the_serving_thread() {
    let mut database = Database::with("CREATE TABLE t AS SELECT randomblob(200000) AS x");
    for sql in [
        "SELECT length(zeroblob(200000) || '')",
        "SELECT hex(x) = '' FROM t",
        "INSERT INTO t VALUES (zeroblob(8000000))",
        "UPDATE t SET x = zeroblob(8000000)",
    ] {
        assert_eq!(database.run(sql, Budget::Inline, None), Err("over budget".into()));
        assert_eq!(database.run(sql, Budget::Full, None), Ok(()));
    }
    let large = Value::from(&*"x".repeat(200_000));
    let request = SqlRequest::single(Statement::new("SELECT ? IS NULL", vec![large]));
    let context = Context { budget: Budget::Inline, ..Context::new(&mut database.1, None) };
    assert!(matches!(database.0.run(&request, context), Outcome::OverBudget));
}

/// A test's thread has the stack that a node's threads have.
#[test]
fn deep_nesting_does_not_overflow_the_stack() {
    let mut database = Database::with("CREATE TABLE t(x)");
    let chain = |depth, link: fn(usize) -> String| {
        let links = numbered(depth, |n| format!("c{n} AS ({})", link(n - 1)));
        format!("WITH c0 AS (SELECT x FROM t), {links} SELECT * FROM c{depth}")
    };
    for depth in [400, 900, 20_000] {
        for sql in [
            chain(depth, |n| format!("SELECT x FROM c{n}")),
            chain(depth, |n| format!("SELECT max(x) AS x FROM c{n} UNION SELECT 1")),
            chain(depth, |n| format!("SELECT (SELECT x FROM c{n}) AS x")),
            format!("SELECT {}1{}", "(SELECT ".repeat(depth), ")".repeat(depth)),
            format!("SELECT {} LIKE {}", repeat("a", depth), repeat("%a", depth)),
        ] {
            let nearly_expired = Client::new("acme", TRANSACTION_TIME - Duration::from_secs(1));
            let ended = database.run(&sql, Budget::Full, Some(nearly_expired));
            assert_ne!(ended, Err("UNAVAILABLE".into()));
        }
    }
}

#[test]
fn a_lens_that_ran_out_of_budget_is_not_kept() {
    bound_statement_memory();
    let tables =
        (0..400).map(|n| format!("CREATE TABLE t{n}(a UNIQUE, b, c);")).collect::<String>();
    let first = tables
        + "CREATE TABLE jobs(title); CREATE VIEW titles AS SELECT title FROM jobs;
           CREATE TRIGGER noted AFTER INSERT ON jobs BEGIN INSERT INTO t0(a) SELECT count(*) FROM titles; END";
    let mut app = App::default();
    for sql in [first, "ALTER TABLE jobs RENAME title TO name".into()] {
        let migration = tidewater_schema::Migration { sql, ..Default::default() };
        app.push(Arc::new(tidewater_schema::publish(&app, &migration).unwrap()));
    }
    let (engine, mut pages) = (Engine::new(), MemoryPages::default());
    let created = engine.create(Context::new(&mut pages, Some(&app))).unwrap();
    pages.apply(&created.delta);
    let insert = SqlRequest::single(Statement::new("INSERT INTO jobs VALUES ('a')", Vec::new()));
    let insert = SqlRequest { version: Some(tidewater_model::Version(1)), ..insert };
    let mut run =
        |budget| engine.run(&insert, Context { budget, ..Context::new(&mut pages, Some(&app)) });
    assert!(matches!(run(Budget::Inline), Outcome::OverBudget));
    let Outcome::Done(done) = run(Budget::Full) else { panic!("the insert was refused") };
    done.results[0].as_ref().unwrap();
}
