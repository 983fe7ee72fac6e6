//! Random queries over small tables give the rows that plain SQLite gives.
//!
//! `TIDEWATER_SEEDS` says how many seeds to run, and `TIDEWATER_SEED` picks one.

mod grammar;
mod guards;
mod join_order;
mod mended;
mod misfits;
mod retypes;

use crate::PLENTY;
use crate::lab::{Analyst, Lab};
use grammar::{COLUMNS, Grammar, Query, TABLES, Type};
use rand::prelude::*;
use rusqlite::Connection;
use serde_json::{Value as Json, json};
use tidewater_model::{Value, ValueRef};
use tidewater_schema::from_sqlite;

const QUERIES_A_SEED: usize = 200;
/// The only errors that a query may get.
const REFUSALS: [&str; 2] = ["ON can't refer to both sides", "too many subqueries"];

pub fn seeds(usually: u64) -> std::ops::Range<u64> {
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let count = number("TIDEWATER_SEEDS").unwrap_or(usually);
    number("TIDEWATER_SEED").map_or(0..count, |seed| seed..seed + 1)
}

pub fn database(script: &str) -> Connection {
    let connection = Connection::open_in_memory().unwrap();
    connection.execute_batch(script).unwrap();
    connection
}

pub fn rows(connection: &Connection, sql: &str) -> Vec<Vec<Value>> {
    let mut statement = connection.prepare(sql).unwrap();
    let columns = 0..statement.column_count();
    let rows = statement.query_map([], |row| {
        columns.clone().map(|at| Ok(from_sqlite(row.get_ref(at)?).to_value())).collect()
    });
    rows.unwrap().map(Result::unwrap).collect()
}

/// Says how the lake's answer differs from SQLite's, if it does.
async fn difference(lake: &Analyst, stock: &Connection, query: &Query) -> Option<String> {
    difference_from(lake, stock, query, &query.sql).await
}

/// For a query that SQLite must be asked in other words.
async fn difference_from(
    lake: &Analyst,
    stock: &Connection,
    query: &Query,
    stock_sql: &str,
) -> Option<String> {
    let Query { sql, is_ordered } = query;
    let cell = |value: &Value| match value.as_ref() {
        ValueRef::Integer(n) => json!(n),
        ValueRef::Real(x) => json!(x),
        ValueRef::Text(text) => json!(String::from_utf8_lossy(text)),
        _ => Json::Null,
    };
    let expected = rows(stock, stock_sql);
    let expected: Vec<Json> = expected.iter().map(|row| row.iter().map(cell).collect()).collect();
    let reply = lake.reply(sql, Json::Null).await;
    let Some(found) = reply["rows"].as_array() else {
        let is_foreseen = REFUSALS.iter().any(|words| reply.to_string().contains(words));
        return (!is_foreseen).then(|| format!("FAILED {sql}\n  {}", reply["message"]));
    };
    let [found, expected] = [found, &expected].map(|rows| {
        let mut rows: Vec<_> =
            rows.iter().map(|it| it.to_string().replace("-0.0", "0.0")).collect();
        if !is_ordered {
            rows.sort();
        }
        rows.concat()
    });
    (found != expected)
        .then(|| format!("WRONG {sql}\n  lake   {found:.300}\n  SQLite {expected:.300}"))
}

pub fn conclude(test: &str, seed: u64, differences: &[String]) {
    assert!(
        differences.is_empty(),
        "{}\nto replay: TIDEWATER_SEED={seed} cargo test -p tidewater-analytics {test}",
        differences.join("\n")
    );
}

/// The same rows in a lake, spread over databases, and in one SQLite database with a column `_db`.
async fn fill(random: &mut StdRng) -> (Lab, Connection) {
    let names = COLUMNS.map(|column| column.0);
    let columns = COLUMNS.map(|(name, of)| format!("{name} {of:?}")).join(", ");
    let create =
        |more| TABLES.map(|name| format!("CREATE TABLE {name} ({columns}{more});")).concat();
    let (mut lab, stock) = (Lab::migrated(1, &create("")).await, database(&create(", _db TEXT")));
    for db in 0..3 {
        for (name, most) in TABLES.into_iter().zip([5, 3, 2]) {
            for rowid in 0..random.random_range(0..=most) {
                let mut value = |of: Type| match random.random_ratio(1, 4) {
                    true => "NULL",
                    false => of.values().choose(random).unwrap(),
                };
                let values: Vec<_> = COLUMNS[1..].iter().map(|column| value(column.1)).collect();
                let values = values.join(", ");
                let insert = format!("INSERT INTO {name} VALUES ({rowid}, {values}, 'db{db}')");
                stock.execute(&insert, []).unwrap();
            }
            let select = format!("SELECT {} FROM {name} WHERE _db = 'db{db}'", names.join(", "));
            lab.insert(db, name, &rows(&stock, &select));
        }
    }
    lab.commit().await;
    (lab, stock)
}

#[tokio::test(flavor = "multi_thread")]
async fn random_queries_give_the_rows_of_sqlite() {
    for seed in seeds(3) {
        let random = &mut StdRng::seed_from_u64(seed);
        let (lab, stock) = fill(random).await;
        let cores = random.random_range(1..4);
        let lake = if seed % 3 == 2 {
            lab.merging_analyst(cores)
        } else {
            lab.analyst(0, cores, PLENTY, false)
        };
        let mut differences = Vec::new();
        for _ in 0..QUERIES_A_SEED {
            differences.extend(difference(&lake, &stock, &Grammar::query(random)).await);
        }
        conclude("random_queries", seed, &differences);
    }
}
