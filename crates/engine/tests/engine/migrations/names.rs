//! Releases that pass a few names around among tables, indexes, views and triggers.

use super::{Pair, Story};
use crate::schema_model::seeds;
use rand::prelude::*;
use tidewater_model::Value;
use tidewater_stock::Stock;

const NAMES: &[&str] = &["a", "b", "c", "A"];
const FIRST: &str = "CREATE TABLE base(k, v); CREATE TABLE log(what); CREATE TABLE a(k UNIQUE, v);
                     CREATE INDEX b ON base(k)";
const ROWS: &str = "INSERT INTO base VALUES (1, 2), (3, 4); INSERT INTO a VALUES (5, 6)";
const STATEMENTS: &[&str] = &[
    "CREATE TABLE $1(k, v)",
    "CREATE TABLE $1(k UNIQUE, v)",
    "CREATE INDEX $1 ON base(v)",
    "CREATE INDEX $1 ON $2(v, k)",
    "CREATE VIEW $1 AS SELECT k, v FROM base",
    "CREATE TRIGGER $1 AFTER INSERT ON base BEGIN INSERT INTO log VALUES (NEW.k); END",
    "DROP TABLE $1",
    "DROP INDEX $1",
    "DROP VIEW $1",
    "DROP TRIGGER $1",
    "ALTER TABLE $1 RENAME TO $2",
    "INSERT INTO $1(v) SELECT count(*) FROM base",
];
const OBJECTS: &str =
    "SELECT type, name, lower(tbl_name) FROM sqlite_schema WHERE sql NOTNULL ORDER BY 1, 2";

/// Statements that `scratch` has just taken.
fn file(random: &mut StdRng, scratch: &Stock) -> String {
    let count = random.random_range(1..5);
    let mut pick = |from: &[&'static str]| *from.choose(random).unwrap();
    let any = || pick(STATEMENTS).replace("$1", pick(NAMES)).replace("$2", pick(NAMES));
    let sound = std::iter::repeat_with(any).filter(|sql| scratch.run(sql).is_ok());
    Vec::from_iter(sound.take(count)).join(";\n")
}

/// Returns how many of its upgrades took a shortcut, and how many there were.
fn trial(seed: u64) -> [usize; 2] {
    let (mut random, scratch) = (StdRng::seed_from_u64(seed), Stock::new(FIRST));
    let (mut pair, mut story) = (Pair::new(FIRST, ROWS), Story(String::new(), seed));
    let mut counts = [0; 2];
    for round in 0..5 {
        let (file, retires) = (file(&mut random, &scratch), random.random_ratio(1, 4));
        story.0 += &format!("-- the next version, which retires the others: {retires}\n{file};\n");
        if let Err(refusal) = pair.publish(&file, retires) {
            assert!(refusal.cause.contains("is live"), "{refusal}");
            pair.publish(&file, true).unwrap();
        }
        pair.stock.run(&file).unwrap();
        if round < 4 && random.random_ratio(1, 3) {
            story.0 += "-- the database sleeps through it\n";
            continue;
        }
        counts[0] += usize::from(pair.home.checked_shortcut(pair.app.newest()).is_some());
        counts[1] += 1;
        pair.upgrade().unwrap();
        assert_eq!(pair.read(pair.app.newest(), OBJECTS), pair.stock.run(OBJECTS).unwrap());
        let tables = "SELECT name FROM sqlite_schema WHERE type = 'table' AND name <> 'log'";
        for table in pair.stock.run(tables).unwrap().concat() {
            let Value::Text(name) = table else { panic!("{table:?}") };
            let insert =
                format!("INSERT INTO {}(v) VALUES ({round})", str::from_utf8(&name).unwrap());
            assert!(pair.home.sql(&insert).is_ok() && pair.stock.run(&insert).is_ok(), "{insert}");
        }
        pair.assert_same_rows(&[]);
        pair.assert_history_agrees();
    }
    counts
}

#[test]
fn a_table_that_shares_its_name_with_a_trigger_keeps_its_rows_through_a_rename() {
    let trigger = "CREATE TRIGGER a AFTER DELETE ON a BEGIN DELETE FROM log; END";
    let mut pair = Pair::new(&format!("{FIRST}; {trigger}"), ROWS);
    pair.publish("ALTER TABLE a RENAME TO c", false).unwrap();
    assert_eq!(pair.home.value("SELECT v FROM c"), 6.into());
    pair.assert_history_agrees();
}

#[test]
fn a_name_may_pass_from_any_kind_of_object_to_any_other() {
    let [short, all] =
        seeds(100).map(trial).fold([0; 2], |sum, it| [sum[0] + it[0], sum[1] + it[1]]);
    assert!(all < 100 || (all / 10..all * 9 / 10).contains(&short), "{short} of {all} were short");
}
