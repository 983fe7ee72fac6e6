//! Nothing that a connection has learnt from one database shows in the next.

use crate::support::*;
use tidewater_engine::{Budget, Engine};
use tidewater_model::Value;
use tidewater_model::sql::Command;

fn neighbours(schema: &str) -> [Home; 2] {
    let engine = Engine::new();
    [(); 2].map(|()| {
        let mut home = Home::new(&engine, None);
        home.send(vec![Command::Sequence(schema.into())]).remove(0).unwrap();
        home
    })
}

#[test]
fn reports_on_the_connection_say_nothing_of_its_last_borrower() {
    let [mut first, mut second] =
        neighbours("CREATE VIRTUAL TABLE f USING fts5(a); INSERT INTO f VALUES (1)");
    let reports = ["PRAGMA module_list", "PRAGMA database_list", "SELECT f FROM f"];
    let before = reports.map(|sql| second.sql(sql));
    for sql in [
        "SELECT * FROM pragma_table_info('f'), json_each('[1]')",
        "SELECT * FROM f('1')",
        "SELECT * FROM sqlite_temp_master",
    ] {
        first.sql(sql).unwrap();
        assert_eq!(reports.map(|sql| second.sql(sql)), before, "{sql}");
    }
}

#[test]
fn a_search_that_is_stopped_anywhere_leaves_the_ranking_alone() {
    let [mut first, mut second] = neighbours(
        "CREATE VIRTUAL TABLE f USING fts5(a, b);
         INSERT INTO f(f, rank) VALUES ('rank', 'bm25(100.0, 0.0)');
         INSERT INTO f VALUES ('boiler', 'call first'), ('pump', 'boiler boiler boiler')",
    );
    let best = "SELECT a FROM f('boiler') ORDER BY rank LIMIT 1";
    for length in (10_500..12_500).step_by(4) {
        first.send(["BEGIN", "INSERT INTO f VALUES (1, 2)", "ROLLBACK"].map(execute).into());
        first.attempt(&single(&format!("{best} /* {} */", ".".repeat(length))), Budget::Inline);
        assert_eq!(second.value(best), "boiler".into(), "{length}");
    }
}

/// Runs DDL as 0.3.0 did when it took it for rows: the header and the cookie stay as they were.
fn change_unnoticed(home: &mut Home, ddl: &str) {
    let (before, engine) = (home.pages.clone(), home.engine.clone());
    let run = |connection: &rusqlite::Connection| {
        connection.execute_batch(ddl).unwrap();
        Ok(())
    };
    let delta = engine.edit_copy(home.context(Budget::Full), run).unwrap();
    home.pages.apply(&delta);
    home.pages.0[0][5..21].copy_from_slice(&before.0[0][5..21]);
    home.pages.0[1][40..44].copy_from_slice(&before.0[1][40..44]);
    home.pages.0[0][4] = 1;
}

#[test]
fn a_schema_that_an_earlier_tidewater_changed_unnoticed_is_not_shared_and_reaches_history() {
    for is_first_to_open in [true, false] {
        let [mut changed, mut other] = neighbours("CREATE TABLE t(a); INSERT INTO t VALUES (1)");
        other.pages.0[0][4] = 1;
        change_unnoticed(
            &mut changed,
            "CREATE TABLE u AS SELECT 7 AS b; CREATE TRIGGER r AFTER INSERT ON t BEGIN DELETE FROM t; END",
        );
        let mut count = 1;
        let mut check_other = |other: &mut Home| {
            other.sql("INSERT INTO t VALUES (2)").unwrap();
            count += 1;
            assert_eq!(other.value("SELECT count(*) FROM t"), count.into());
        };
        if is_first_to_open {
            (0..2).for_each(|_| changed.engine.close_unused());
        }
        assert_eq!(changed.value("SELECT b FROM u"), 7.into());
        check_other(&mut other);

        changed.send(["BEGIN", "INSERT INTO u VALUES (0)", "ROLLBACK"].map(execute).into());
        changed.sql("INSERT INTO t VALUES (2)").unwrap();
        let record = changed.log.last().unwrap();
        let missed = record.own_schema.as_ref().unwrap().table_named("u").unwrap().id;
        assert_eq!(record.changes.iter().filter(|change| change.table == missed).count(), 1);
        assert_eq!(changed.value("SELECT count(*) FROM t"), Value::from(0));
        check_other(&mut other);
        assert_eq!([changed.pages.0[0][4], other.pages.0[0][4]], [2, 2]);
    }
}
