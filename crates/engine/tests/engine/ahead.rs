//! Requests over pages that aren't at hand.

use crate::support::*;
use std::collections::BTreeSet;
use tidewater_engine::*;
use tidewater_model::sql::{Command, SqlError, SqlRequest};

const TABLES: &str = "
    CREATE TABLE parents(id TEXT PRIMARY KEY, body);
    CREATE TABLE t(id INTEGER PRIMARY KEY, owner, parent, body);
    CREATE INDEX by_owner ON t(owner);
    CREATE TABLE sparse(id INTEGER PRIMARY KEY, owner, body);
    CREATE INDEX sparse_by_owner ON sparse(owner);
    CREATE TABLE keyed(id PRIMARY KEY, body) WITHOUT ROWID;
    CREATE TABLE long(id TEXT PRIMARY KEY, body);
    CREATE VIEW n AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3000)
        SELECT i, printf('%.300c', char(97 + i % 26)) AS text FROM n;
    INSERT INTO parents SELECT 'parent ' || (i * 7919 % 3001), text FROM n;
    INSERT INTO t SELECT i, i % 211, 'parent ' || (i * 31 % 3001), text FROM n;
    INSERT INTO sparse SELECT (i - 1500) * 6148914691236517, i % 211, text FROM n;
    INSERT INTO keyed SELECT i, substr(text, 1, 100) FROM n;
    INSERT INTO long SELECT i || text, text || text || text || text FROM n WHERE i < 300;
    DELETE FROM t WHERE id BETWEEN 2000 AND 2500 AND id % 5 > 0;";

const JOBS: &str = "
    CREATE TABLE jobs(id TEXT PRIMARY KEY, parent REFERENCES parents ON DELETE CASCADE,
        number UNIQUE, customer NOT NULL, status, body);
    CREATE INDEX by_parent ON jobs(parent);
    CREATE INDEX by_customer ON jobs(customer);
    CREATE TABLE log(id INTEGER PRIMARY KEY AUTOINCREMENT, job, status);
    CREATE TRIGGER logs AFTER UPDATE OF status ON jobs
        BEGIN INSERT INTO log(job, status) VALUES (new.id, old.status); END;
    INSERT INTO jobs SELECT 'job ' || (i * 17 % 3001), 'parent ' || (i * 13 % 3001), i, i % 97, 0,
        substr(text, 1, 50) FROM n WHERE i <= 1000;
    UPDATE jobs SET status = 1 WHERE number < 300;";

/// It has only the pages that an earlier run has asked for.
struct Cold<'a> {
    all: &'a mut MemoryPages,
    held: BTreeSet<u32>,
    lacking: BTreeSet<u32>,
}

impl Pages for Cold<'_> {
    fn count(&self) -> u32 {
        self.all.count()
    }

    fn read(&mut self, number: u32, page: &mut Page) -> Result<(), PageFault> {
        if self.held.contains(&number) {
            return self.all.read(number, page);
        }
        self.lacking.insert(number);
        Err(PageFault::WouldBlock)
    }
}

/// Checks the answer against that from pages in memory. Gives how many runs missed, and how many pages.
fn cold_runs(home: &mut Home, commands: Vec<Command>) -> (usize, usize) {
    cold_runs_of(home, &SqlRequest { commands, ..SqlRequest::default() })
}

fn cold_runs_of(home: &mut Home, request: &SqlRequest) -> (usize, usize) {
    let inline = |pages: &mut dyn Pages| {
        home.engine.run(request, Context { budget: Budget::Inline, ..Context::new(pages, None) })
    };
    let Outcome::Done(warm) = inline(&mut home.pages) else { panic!("{request:?}") };
    let is_expected = |error: &SqlError| error.code.starts_with("SQLITE_CONSTRAINT");
    let mut errors = warm.results.iter().filter_map(|it| it.as_ref().err());
    assert!(errors.all(is_expected), "{:?}", warm.results);
    let (held, lacking) = (BTreeSet::from([0, 1]), BTreeSet::new());
    let mut pages = Cold { all: &mut home.pages, held, lacking };
    for misses in 0.. {
        match inline(&mut pages) {
            Outcome::Done(done) => {
                assert!(pages.lacking.is_empty(), "an answer rests on a stand-in: {request:?}");
                assert!(done.results == warm.results && done.commit == warm.commit, "{request:?}");
                return (misses, pages.held.len() - 2);
            }
            Outcome::OverBudget if !pages.lacking.is_empty() => {
                pages.held.append(&mut pages.lacking)
            }
            _ => break,
        }
    }
    panic!("{request:?} has ended in another way");
}

#[test]
fn a_query_asks_for_many_pages_at_once_and_for_few_in_vain() {
    let mut home = Home::with(TABLES);
    // The most runs that may miss, and the fewest and the most pages.
    for (sql, runs, pages) in [
        ("SELECT * FROM t WHERE id = 1000", 3, 3..4),
        ("SELECT * FROM t WHERE id >= 1100 LIMIT 30", 3, 12..16),
        ("SELECT * FROM t WHERE id < 1000 ORDER BY id DESC LIMIT 30", 3, 12..16),
        ("SELECT * FROM t ORDER BY id DESC LIMIT 60", 4, 22..27),
        ("SELECT * FROM t WHERE owner = 5", 12, 20..32),
        (
            "SELECT * FROM t JOIN parents p ON p.id = parent WHERE t.id BETWEEN 50 AND 61",
            15,
            28..60,
        ),
        ("SELECT * FROM keyed WHERE id BETWEEN 1000 AND 1100", 6, 12..20),
    ] {
        let found = cold_runs(&mut home, vec![execute(sql)]);
        assert!(found.0 <= runs && pages.contains(&found.1), "{found:?} for {sql}");
    }
}

#[test]
fn no_answer_or_commit_rests_on_a_stand_in() {
    let mut home = Home::with(TABLES);
    let queries = [
        "SELECT count(*), sum(length(body)) FROM t WHERE id BETWEEN 1900 AND 2100",
        "SELECT id FROM t WHERE body LIKE 'z%' LIMIT 3",
        "SELECT id FROM t WHERE body IS NULL AND id < 100",
        "SELECT CASE WHEN body IS NULL THEN abs(-9223372036854775807 - 1) END FROM t LIMIT 20",
        "SELECT zeroblob(iif(body IS NULL, 1e9, 1)) FROM t LIMIT 20",
        "SELECT * FROM sparse WHERE owner IN (0, 7, 46)",
        "SELECT * FROM sparse WHERE id > -99999999999999999 LIMIT 40",
        "SELECT * FROM sparse ORDER BY id DESC LIMIT 10",
        "SELECT max(id), (SELECT min(id) FROM sparse), (SELECT count(*) FROM long) FROM t",
        "SELECT (SELECT length(l.body) FROM long l WHERE l.id > t.id || '') FROM t LIMIT 9",
        "SELECT owner, count(*) FROM t WHERE id < 90 GROUP BY owner ORDER BY body",
    ];
    for sql in queries {
        assert!(cold_runs(&mut home, vec![execute(sql)]).0 > 0);
        let write = "UPDATE t SET owner = owner + 1 WHERE id IN (3, 700)";
        cold_runs(&mut home, [write, sql, write].map(execute).into());
        cold_runs(&mut home, ["BEGIN", write, sql, write, "COMMIT"].map(execute).into());
    }
}

#[test]
fn a_stand_in_that_lacks_a_row_does_not_cost_the_connection() {
    let filler = (0..300).map(|it| format!("CREATE TABLE filler_{it}(a, b, c, d);"));
    let mut home = Home::with(&(filler.collect::<String>() + TABLES));
    // A new connection would read dozens of the schema's pages, each in a run of its own.
    let (runs, _) = cold_runs(&mut home, vec![execute("SELECT * FROM sparse WHERE owner = 7")]);
    assert!(runs < 35, "{runs}");
    let write = "UPDATE t SET owner = 1 WHERE id IN (3, 700)";
    let all = ["BEGIN", "INSERT INTO t(owner) VALUES (5)", write, "COMMIT"];
    let (runs, _) = cold_runs(&mut home, all.map(execute).into());
    assert!(runs < 20, "{runs}");
}

#[test]
fn a_write_asks_for_the_pages_of_its_trees_its_statements_and_its_key_together() {
    let mut home = Home::with(&(TABLES.to_owned() + JOBS));
    let keyed = |key: &str, statements: &[&str]| SqlRequest {
        commands: statements.iter().copied().map(execute).collect(),
        idempotency_key: Some(key.into()),
        ..SqlRequest::default()
    };
    for key in 0..200 {
        let request = keyed(&key.to_string(), &["UPDATE t SET owner = owner + 1 WHERE id = 9"]);
        let Outcome::Done(done) = home.attempt(&request, Budget::Full) else { panic!("{key}") };
        home.apply(done.commit);
    }
    let insert = "INSERT INTO jobs VALUES ('job 2 b', NULL, 500.5, 40, 0, 'new')";
    let other = "INSERT INTO t VALUES (3001, 77, 'parent 5', 'new')";
    let update = "UPDATE jobs SET status = 2 WHERE id = 'job 17'";
    // The most runs that may miss, and the most pages.
    for (statements, runs, pages) in [
        (&[insert][..], 4, 19),
        (&[other], 4, 11),
        (&[update], 5, 12),
        (&["BEGIN IMMEDIATE", insert, other, "COMMIT"], 6, 25),
    ] {
        let found = cold_runs_of(&mut home, &keyed("new", statements));
        assert!(found.0 <= runs && found.1 <= pages, "{found:?} for {statements:?}");
    }
}

#[test]
fn no_write_rests_on_a_stand_in() {
    let mut home = Home::with(&(TABLES.to_owned() + JOBS));
    let writes = [
        "INSERT INTO jobs VALUES ('job 17', NULL, -1, 1, 0, '')",
        "INSERT INTO jobs VALUES ('new', 'nobody', -2, 1, 0, '')",
        "INSERT OR REPLACE INTO jobs VALUES ('job 34', 'parent 9', 700, 1, 0, zeroblob(3000))",
        "INSERT INTO jobs VALUES ('job 51', NULL, -3, 1, 0, '') ON CONFLICT DO UPDATE SET status = 5",
        "INSERT OR IGNORE INTO t(id, body) VALUES (1500, 'a'), (2001, 'b'), (2005, 'c')",
        "INSERT OR ROLLBACK INTO keyed VALUES (500.5, 'a')",
        "INSERT INTO t(owner, body) SELECT owner, body FROM sparse WHERE owner = 7 LIMIT 5",
        "INSERT INTO long VALUES (printf('15%.400c', 'q'), zeroblob(2000))",
        "UPDATE jobs SET status = status + 1, customer = 3 WHERE number BETWEEN 20 AND 23 RETURNING *",
        "UPDATE t SET body = body || body WHERE id BETWEEN 100 AND 106",
        "UPDATE sparse SET id = id + 1 WHERE owner = 9 AND id > 0",
        "DELETE FROM parents WHERE id IN ('parent 13', 'parent 26')",
        "DELETE FROM keyed WHERE id BETWEEN 100 AND 130",
        "DELETE FROM t WHERE id > 2990",
    ];
    let read = "SELECT changes(), last_insert_rowid(), max(id), (SELECT max(id) FROM log) FROM t";
    for (at, write) in writes.into_iter().enumerate() {
        let next = writes[(at + 5) % writes.len()];
        assert!(cold_runs(&mut home, [write, read].map(execute).into()).0 > 0);
        cold_runs(&mut home, ["BEGIN", write, read, next, "COMMIT"].map(execute).into());
        let undone = ["SAVEPOINT a", write, "ROLLBACK TO a", next, "RELEASE a"];
        cold_runs(&mut home, undone.map(execute).into());
    }
}
