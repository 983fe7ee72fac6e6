//! Batches, arguments, budgets, the write lock, idempotency keys, loading, and the clock.

use crate::support::*;
use std::time::Duration;
use tidewater_engine::*;
use tidewater_model::sql::*;
use tidewater_model::updates::ClusterVersion;
use tidewater_model::{Code, Timestamp, Value, limits};

const TABLE: &str = "CREATE TABLE t(id INTEGER PRIMARY KEY, v TEXT)";

#[test]
fn a_batch_follows_its_conditions() {
    let mut home = Home::with(TABLE);
    let step = |condition, sql: &str| Step { condition, statement: Statement::new(sql, vec![]) };
    let failed = Condition::Not(Condition::Ok(3).into());
    let open = Condition::Not(Condition::IsAutocommit.into());
    let batch = Command::Batch(vec![
        step(None, "BEGIN"),
        step(Some(Condition::Ok(0)), "INSERT INTO t VALUES (1, 'a')"),
        step(Some(Condition::Ok(1)), "INSERT INTO t VALUES (1, 'b')"),
        step(Some(Condition::Or(vec![Condition::Ok(2), Condition::Ok(9)])), "COMMIT"),
        step(Some(Condition::And(vec![failed, open, Condition::Error(2)])), "ROLLBACK"),
    ]);
    let Ok(Output::Batch(steps)) = home.send(vec![batch]).remove(0) else { panic!() };
    let worked: Vec<_> = steps.iter().map(|step| step.as_ref().map(Result::is_ok)).collect();
    assert_eq!(worked, [Some(true), Some(true), Some(false), None, Some(true)]);
    let error = steps[2].clone().unwrap().unwrap_err();
    assert_eq!(error.code, "SQLITE_CONSTRAINT");
    assert!(error.message.contains("UNIQUE constraint failed: t.id"), "{error}");
    assert_eq!(home.log.len(), 2);
}

#[test]
fn a_kept_plan_follows_each_new_argument() {
    let mut home = Home::with(TABLE);
    home.sql("INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'b'), (4, 'b')").unwrap();
    let sql = "SELECT id FROM t WHERE v = ? ORDER BY -id LIMIT ?";
    for (v, limit, ids) in [
        ("b", Value::Integer(1), &[4][..]),
        ("b", Value::Integer(1), &[4]),
        ("a", Value::Integer(1), &[1]),
        ("b", Value::Integer(0), &[]),
        ("b", Value::Real(2.0), &[4, 3]),
        ("b", Value::Integer(-1), &[4, 3, 2]),
        ("b", "2".into(), &[4, 3]),
    ] {
        let statement = Statement::new(sql, vec![v.into(), limit]);
        let result = home.send(vec![Command::Execute(statement)]).remove(0);
        let Ok(Output::Execute(rows)) = result else { panic!("{result:?}") };
        assert_eq!(
            rows.to_vecs().concat(),
            Vec::from_iter(ids.iter().map(|id| Value::Integer(*id)))
        );
    }
}

#[test]
fn a_sequence_stops_at_its_first_failure() {
    let mut home = Home::with(TABLE);
    let script = "INSERT INTO t VALUES (1, ';'); -- ;\n nonsense; INSERT INTO t VALUES (2, '')";
    assert!(home.send(vec![Command::Sequence(script.into())])[0].is_err());
    assert_eq!(home.sql("SELECT v FROM t"), Ok(vec![vec![";".into()]]));
    assert_eq!(home.code("SELECT 1; SELECT 2"), "SQL_MANY_STATEMENTS");
    assert_eq!(home.code(" -- nothing"), "SQL_NO_STATEMENT");
}

#[test]
fn arguments_bind_by_position_and_name_and_must_all_fit() {
    let mut home = Home::with(TABLE);
    let mut run = |args: &[Value], names: &[&str]| {
        let named_args = names.iter().map(|name| (name.to_string(), Value::from(*name))).collect();
        let statement = Statement { named_args, ..Statement::new("SELECT ?, :a, $b", args.into()) };
        answer(home.send(vec![Command::Execute(statement)]).remove(0)).map_err(|error| error.code)
    };
    let odd = [Value::Text(b"\xff\0".into()), Value::Blob(vec![]), Value::Text(vec![])];
    assert_eq!(run(&odd, &[]), Ok(vec![odd.to_vec()]));
    assert_eq!(run(&[1.into()], &["$b", "a"]), Ok(vec![vec![1.into(), "a".into(), "$b".into()]]));
    for (count, names) in [(4, &[][..]), (1, &["a"]), (1, &["a", "b", "c"]), (0, &["a", "b"])] {
        assert_eq!(run(&vec![Value::Null; count], names), Err("ARGS_INVALID".into()));
    }
}

#[test]
fn describe_runs_nothing() {
    let mut home = Home::with(TABLE);
    let describe = Command::Describe("INSERT INTO t VALUES (?, :v) RETURNING v AS text".into());
    let Ok(Output::Describe(described)) = home.send(vec![describe]).remove(0) else { panic!() };
    assert_eq!(described.params, [None, Some(":v".into())]);
    assert_eq!(
        (described.columns.to_vec()[0].name.as_str(), described.is_readonly),
        ("text", false)
    );
    assert_eq!(home.log.len(), 2);
}

#[test]
fn slow_or_large_work_is_over_the_inline_budget() {
    let mut home = Home::with(TABLE);
    for slow in [
        "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n",
        "SELECT length(printf('%.*c', 1000000, 'x'))",
    ] {
        let commands = vec![execute("INSERT INTO t VALUES (1, 'a')"), execute(slow)];
        let request = SqlRequest { commands, ..SqlRequest::default() };
        assert!(matches!(home.attempt(&request, Budget::Inline), Outcome::OverBudget), "{slow}");
    }
    assert_eq!(home.value("SELECT count(*) FROM t"), 0.into());
}

#[test]
fn a_page_that_fails_at_any_point_ends_the_request_and_harms_no_later_one() {
    struct Flaky<'a>(&'a mut MemoryPages, u32);
    impl Pages for Flaky<'_> {
        fn count(&self) -> u32 {
            self.0.count()
        }
        fn read(&mut self, number: u32, page: &mut Page) -> Result<(), PageFault> {
            self.1 = self.1.checked_sub(1).ok_or(PageFault::Failed("bad checksum".into()))?;
            self.0.read(number, page)
        }
    }
    let mut home = Home::with("CREATE VIRTUAL TABLE f USING fts5(a); INSERT INTO f VALUES ('x')");
    let commands = ["BEGIN", "INSERT INTO f VALUES ('y')", "COMMIT"].map(execute).to_vec();
    let request = SqlRequest { commands, ..SqlRequest::default() };
    let mut run =
        |reads| home.engine.run(&request, Context::new(&mut Flaky(&mut home.pages, reads), None));
    let after_faults = (0..).find_map(|reads| match run(reads) {
        Outcome::Done(done) => Some(done),
        Outcome::Refused(error) if error.message.contains("bad checksum") => None,
        _ => panic!("after {reads} reads"),
    });
    let Outcome::Done(clean) = Engine::new().run(&request, home.context(Budget::Full)) else {
        panic!()
    };
    assert!(clean.commit.is_some() && after_faults.unwrap().commit == clean.commit);
}

#[test]
fn writes_wait_for_the_lock_or_are_refused_while_reads_go_on() {
    let mut home = Home::with(TABLE);
    home.writes = Writes::Locked;
    for request in [single("DELETE FROM t"), SqlRequest { close: false, ..single("BEGIN") }] {
        assert!(matches!(home.attempt(&request, Budget::Inline), Outcome::MustWait));
    }
    let read = Command::Sequence("BEGIN IMMEDIATE; SELECT * FROM t; COMMIT".into());
    assert_eq!(home.send(vec![read.clone()]), [Ok(Output::Sequence)]);

    home.writes = Writes::Refused(Code::BufferFull.error("wait"));
    for sql in ["DELETE FROM t", "DROP TABLE t", "PRAGMA user_version = 1", "VACUUM"] {
        assert_eq!(home.code(sql), "BUFFER_FULL");
    }
    assert_eq!((home.send(vec![read]), home.log.len()), (vec![Ok(Output::Sequence)], 2));
}

#[test]
fn a_read_only_transaction_needs_no_lock_and_its_snapshot_ends_with_it() {
    let mut home = Home::with(TABLE);
    home.writes = Writes::Locked;
    for (access, begin) in [(Access::ReadOnly, "BEGIN"), (Access::ReadWrite, "BEGIN READONLY")] {
        home.request(SqlRequest { access, close: false, ..single(begin) }).unwrap();
        assert!(home.transaction.as_ref().unwrap().is_read_only());
        let results =
            home.send(["SELECT 1", "DELETE FROM t", "COMMIT", "SELECT 1"].map(execute).to_vec());
        let codes: Vec<_> =
            results.into_iter().map(|result| result.err().map(|e| e.code)).collect();
        assert_eq!(codes, [None, Some("READ_ONLY".into()), None, Some("CONFLICT".into())]);
    }
}

#[test]
fn a_commit_holds_nothing_of_the_transaction_left_open_after_it() {
    let mut home = Home::with(TABLE);
    // It is large enough for SQLite to spill pages before the commit.
    let large = "INSERT INTO t VALUES (2, printf('%.*c', 5000000, 'x'))";
    home.send(["INSERT INTO t VALUES (1, 'a')", "BEGIN", large].map(execute).to_vec());
    assert!(home.pages.0.len() < 20 && home.transaction.as_ref().unwrap().bytes() > 5_000_000);
    home.sql("COMMIT").unwrap();
    assert_eq!(home.value("SELECT sum(length(v)) FROM t"), 5_000_001.into());

    home.send(["BEGIN", "DELETE FROM t"].map(execute).to_vec());
    home.transaction = None;
    assert_eq!(home.request(single("COMMIT")).unwrap_err().code, Code::Conflict);
    assert_eq!(home.value("SELECT count(*) FROM t"), 2.into());
}

#[test]
fn a_request_that_is_sent_twice_within_a_transaction_runs_once() {
    let mut home = Home::with("CREATE TABLE t(a)");
    home.sql("BEGIN").unwrap();
    let again = SqlRequest {
        session: home.session.clone(),
        close: false,
        ..single("INSERT INTO t VALUES (1)")
    };
    let (engine, open) = (home.engine.clone(), home.transaction.take().unwrap());
    let done = engine.resume(open, &again, Context { seed: 99, ..home.context(Budget::Full) });
    // The home finds a transaction by the id in the request.
    assert_ne!(Some(done.unwrap().transaction.unwrap().id()), again.session.transaction);
    let outcome = home.attempt(&again, Budget::Full);
    assert!(matches!(outcome, Outcome::Refused(error) if error.code == Code::Conflict));
}

const SLOW: &str =
    "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 9000)
                    INSERT INTO t(v) SELECT i FROM n";

#[test]
fn a_transaction_that_outgrows_the_small_budget_is_made_again_as_its_client_saw_it() {
    let mut home = Home::with(TABLE);
    home.sql("BEGIN").unwrap();
    let mut seen = Vec::new();
    for second in 1..4 {
        home.now = Timestamp(second * 1_000_000);
        seen.push(vec![home.value("INSERT INTO t(v) VALUES (random() || time()) RETURNING v")]);
    }
    home.send(
        ["SAVEPOINT s", "DELETE FROM t", "INSERT INTO t VALUES ('no', 1)"].map(execute).into(),
    );
    home.sql(SLOW).unwrap();
    assert!(home.transaction.as_mut().unwrap().take_trail().is_none());
    assert_eq!(home.value("SELECT count(*) FROM t"), 9000.into());
    home.send(["ROLLBACK TO s", "COMMIT"].map(execute).into());
    assert_eq!(home.sql("SELECT v FROM t").unwrap(), seen);
}

#[test]
fn a_transaction_that_would_answer_otherwise_is_not_made_again() {
    let mut home = Home::with(TABLE);
    home.send(["BEGIN", "SELECT count(*) FROM t"].map(execute).into());
    let trail = home.transaction.take().unwrap().take_trail().unwrap();
    home.session = Session::default();
    home.sql("INSERT INTO t VALUES (1, 'unseen')").unwrap();
    let refusal = home.engine.retrace(trail, &mut home.pages).err().unwrap();
    assert_eq!(refusal.code, Code::Conflict);
}

#[test]
fn a_transaction_keeps_no_trail_past_a_commit_or_its_bounds() {
    let has_trail = |requests: &[&str]| {
        let mut home = Home::with(TABLE);
        for script in requests {
            home.send(vec![Command::Sequence((*script).into())]).remove(0).unwrap();
        }
        home.transaction.unwrap().take_trail().is_some()
    };
    let (insert, long) = ("INSERT INTO t(v) VALUES (1)", format!("SELECT '{}'", "x".repeat(2000)));
    assert!(has_trail(&["BEGIN", insert, &long]));
    assert!(!has_trail(&["BEGIN", insert, "COMMIT; BEGIN"]));
    assert!(!has_trail(&[&format!("{insert}; BEGIN")]));
    assert!(!has_trail(&[&["BEGIN"], &[insert; 300][..]].concat()));
    assert!(!has_trail(&[&["BEGIN"], &[long.as_str(); 100][..]].concat()));
}

fn keyed(key: &str, sql: &str) -> SqlRequest {
    SqlRequest { idempotency_key: Some(key.into()), ..single(sql) }
}

#[test]
fn a_repeat_gets_the_first_reply_until_its_key_expires() {
    let mut home = Home::with(TABLE);
    let insert = keyed("once", "INSERT INTO t(v) VALUES (random()) RETURNING *");
    let first = home.request(insert.clone()).unwrap();
    home.engine = Engine::new();
    assert_eq!((home.request(insert.clone()).unwrap(), home.log.len()), (first.clone(), 3));
    assert_eq!(home.request(keyed("once", "DELETE FROM t")).unwrap_err().code, Code::Conflict);
    let open = SqlRequest { close: false, ..keyed("open", "BEGIN") };
    assert_eq!(home.request(open).unwrap_err().code, Code::BadRequest);
    assert_eq!(home.value("SELECT count(*) FROM sqlite_schema"), 1.into());

    home.now = home.now.plus(limits::IDEMPOTENCY_KEY_LIFE);
    assert_ne!(home.request(insert).unwrap(), first);
}

#[test]
fn a_quoted_key_is_the_bare_one_and_is_still_found_if_it_was_kept_before_that() {
    let (mut home, sql) = (Home::with(TABLE), "INSERT INTO t(v) VALUES (random()) RETURNING *");
    for (key, repeat) in [("a", r#""a""#), (r#""b""#, "b"), (r#""c\"\\""#, r#"c"\"#)] {
        let first = home.request(keyed(key, sql)).unwrap();
        assert_eq!(home.request(keyed(key, sql)).unwrap(), first);
        assert_eq!(home.request(keyed(repeat, sql)).unwrap(), first);
    }

    // An earlier version of Tidewater may serve the repeat, and looks for the quotes.
    let (engine, cluster_version) = (home.engine.clone(), ClusterVersion(3));
    let context = Context { cluster_version, ..home.context(Budget::Full) };
    let Outcome::Done(done) = engine.run(&keyed(r#""d""#, sql), context) else { panic!() };
    home.apply(done.commit);
    assert_eq!(home.request(keyed(r#""d""#, sql)).unwrap(), done.results);
    assert_ne!(home.request(keyed("d", sql)).unwrap(), done.results);
}

#[test]
fn a_key_lasts_as_long_as_its_engine_says() {
    let life = std::time::Duration::from_secs(300);
    let mut home = Home::with(TABLE);
    home.engine = Engine::with_key_life(life);
    let insert = keyed("once", "INSERT INTO t(v) VALUES (1)");
    for rows in [1, 1, 2] {
        home.request(insert.clone()).unwrap();
        assert_eq!(home.value("SELECT count(*) FROM t"), rows.into());
        home.now = home.now.plus(life * 2 / 3);
    }
}

#[test]
fn a_kept_reply_goes_to_no_token_that_is_newer_or_read_only() {
    let mut home = Home::with(TABLE);
    let since =
        |time, request: &SqlRequest| SqlRequest { token_earliest: Some(time), ..request.clone() };
    let insert = keyed("once", "INSERT INTO t(v) VALUES (random()) RETURNING *");
    let (then, first) = (home.now, home.request(insert.clone()).unwrap());
    home.now = then.plus(Duration::from_secs(60));
    assert_eq!(home.request(since(then, &insert)).unwrap(), first);
    for request in [&insert, &keyed("once", "SELECT 'a wrong guess'")] {
        let newer = since(then.plus(Duration::from_micros(1)), request);
        assert_eq!(home.request(newer).unwrap_err().code, Code::Forbidden);
    }
    let read_only = SqlRequest { access: Access::ReadOnly, ..insert.clone() };
    assert!(home.request(read_only).unwrap()[0].as_ref().unwrap_err().is(Code::ReadOnly));
    assert_eq!(home.log.len(), 3);

    let by_a_fast_clock = since(home.now.plus(limits::CLOCK_SKEW), &keyed("k", "SELECT random()"));
    let first = home.request(by_a_fast_clock.clone()).unwrap();
    assert_eq!(home.request(by_a_fast_clock).unwrap(), first);
}

#[test]
fn expired_keys_make_room_for_new_ones() {
    let mut home = Home::with(TABLE);
    let mut pages_after_a_day = |day| {
        for minute in 0..1440 {
            home.now = home.now.plus(Duration::from_secs(60));
            home.request(keyed(&format!("{day} {minute}"), "SELECT 1")).unwrap();
        }
        home.pages.0.len()
    };
    let sizes: Vec<_> = (0..4).map(&mut pages_after_a_day).collect();
    assert!(sizes[3] < sizes[0] * 3 / 2, "{sizes:?}");
}

#[test]
fn loading_skips_triggers_and_foreign_keys_and_reaches_shadow_tables() {
    let mut home = Home::with(
        "CREATE TABLE p(id INTEGER PRIMARY KEY); CREATE TABLE c(p REFERENCES p);
         CREATE TRIGGER no BEFORE INSERT ON c BEGIN SELECT RAISE(ABORT, 'no'); END;
         CREATE VIRTUAL TABLE f USING fts5(a)",
    );
    for sql in ["INSERT INTO c VALUES (7)", "INSERT INTO f_content VALUES (1, 'x')"] {
        assert!(
            home.request(SqlRequest { access: Access::Load, ..single(sql) }).unwrap()[0].is_ok()
        );
        assert_eq!(home.log.last().unwrap().changes.iter().count(), 1);
        assert!(home.sql(sql).is_err());
    }
}

#[test]
fn the_clock_and_randomness_are_inputs() {
    let [first, second] = [(); 2].map(|()| {
        let mut home = Home::with("CREATE TABLE t(a, b, c)");
        home.now = Timestamp(1_799_157_780_250_000);
        home.sql("INSERT INTO t VALUES (datetime('now', 'subsec'), random(), randomblob(9))")
            .unwrap();
        assert_eq!(home.value("SELECT a FROM t"), "2027-01-05 14:03:00.250".into());
        assert_ne!(home.value("SELECT b FROM t"), home.value("SELECT random()"));
        home.log
    });
    assert_eq!(first, second);
}

#[test]
fn the_cache_may_spill_while_a_long_rows_old_values_are_captured() {
    let mut twin = Twin::new(&Engine::new());
    twin.run(&[
        "CREATE TABLE t(name TEXT PRIMARY KEY, body)",
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 2000)
         INSERT INTO t SELECT printf('%800d', i * 7919 % 2003), zeroblob(6000) FROM n",
    ]);
    twin.run(&["DELETE FROM t WHERE name > '' AND rowid % 50"]);
    twin.check();
}

#[test]
fn a_key_is_kept_for_any_write_and_for_no_read() {
    let mut home = Home::with("CREATE TABLE t(a)");
    for (script, is_kept) in [
        ("\u{feff}SELECT 1; VALUES (2); EXPLAIN DELETE FROM t", false),
        ("BEGIN; WITH replace AS (SELECT 'INTO') SELECT * FROM replace; COMMIT", false),
        ("PRAGMA table_info(t); PRAGMA user_version", false),
        ("SELECT 1; DELETE FROM t WHERE 0", true),
        ("WITH w AS (SELECT 1) REPLACE INTO t SELECT * FROM w WHERE 0", true),
        ("WITH w AS (SELECT 1) UPDATE t SET a = 1", true),
        ("INSERT INTO missing VALUES (1)", true),
        ("PRAGMA main.'User_Version'(0)", true),
    ] {
        let (commands, records) = (vec![Command::Sequence(script.into())], home.log.len());
        let request =
            SqlRequest { commands, idempotency_key: Some(script.into()), ..SqlRequest::default() };
        home.writes = Writes::Locked;
        assert_eq!(matches!(home.attempt(&request, Budget::Full), Outcome::MustWait), is_kept);
        home.writes = Writes::Allowed;
        home.request(request).unwrap();
        assert_eq!(home.log.len() > records, is_kept, "{script}");
    }
}
