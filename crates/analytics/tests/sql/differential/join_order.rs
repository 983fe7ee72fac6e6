//! The plan of a join follows the tables' sizes, and its answer is SQLite's whatever the plan.

use super::grammar::Query;
use super::{database, difference, rows};
use crate::PLENTY;
use crate::lab::{Analyst, Lab};
use rand::prelude::*;

const SCHEMA: &str = "CREATE TABLE big(id INTEGER PRIMARY KEY, big_key INTEGER, n INTEGER);
    CREATE TABLE middle(id INTEGER PRIMARY KEY, middle_key INTEGER, n INTEGER);
    CREATE TABLE small(id INTEGER PRIMARY KEY, small_key INTEGER, n INTEGER);";
const TABLES: [&str; 3] = ["big", "middle", "small"];
const ORDERS: [[usize; 3]; 6] = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];

/// Each table's key is an id of the next, or NULL. The rows are dealt out to two databases.
async fn filled(sizes: [u32; 3]) -> (Lab, rusqlite::Connection) {
    let (mut lab, stock) = (Lab::migrated(1, SCHEMA).await, database(SCHEMA));
    for (place, table) in TABLES.iter().enumerate() {
        let (size, next) = (sizes[place], sizes[(place + 1).min(2)]);
        let insert = format!(
            "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < {size})
             INSERT INTO {table} SELECT i, nullif(i * 7 % {next}, 0), i % 4 FROM s"
        );
        stock.execute_batch(&insert).unwrap();
        for db in 0..2 {
            let own = rows(&stock, &format!("SELECT * FROM {table} WHERE id % 2 = {db}"));
            lab.insert(db, table, &own);
        }
    }
    lab.commit().await;
    // Until then the tables share files, and all seem as large.
    lab.compact().await;
    (lab, stock)
}

/// The tables in the order of the plan, where what a join holds in memory comes first.
async fn scans(lake: &Analyst, sql: &str) -> Vec<&'static str> {
    let plan = lake.rows(&format!("EXPLAIN {sql}")).await.to_string();
    let table = |scan: &str| TABLES.into_iter().find(|it| scan.contains(&format!("{it}_key")));
    plan.split("LakeScan").skip(1).filter_map(|it| table(it.split(']').next()?)).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_is_the_same_in_whichever_order_the_tables_are_written() {
    let (lab, _) = filled([20_000, 2000, 20]).await;
    let lake = lab.analyst(0, 3, PLENTY, false);
    let keys = "big_key = middle.id AND middle_key = small.id AND small_key > 3";
    for same in ["", "AND big._db = middle._db AND big._db = small._db"] {
        for order in ORDERS {
            let from = order.map(|it| TABLES[it]).join(", ");
            let sql = format!("SELECT count(*) FROM {from} WHERE {keys} {same}");
            assert_eq!(scans(&lake, &sql).await, ["small", "middle", "big"], "{sql}");
            let plan = lake.rows(&format!("EXPLAIN {sql}")).await.to_string();
            let shared = plan.split("ByDatabase").next().unwrap();
            assert_eq!(shared.contains("HashJoinExec"), same.is_empty(), "{plan}");
        }
    }
    for from in ["big LEFT JOIN small", "small RIGHT JOIN big"] {
        let sql = format!("SELECT count(small.n) FROM {from} ON big_key = small_key");
        assert_eq!(scans(&lake, &sql).await, ["small", "big"], "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_a_join_would_drop_are_dropped_early() {
    let (lab, stock) = filled([20_000, 2000, 20]).await;
    let lake = lab.analyst(0, 3, PLENTY, false);
    for (sql, expected) in [
        // Only the wanted rows of `big` are grouped, so `middle` is read twice.
        (
            "SELECT middle_key, most FROM middle JOIN (SELECT big_key, max(id) AS most FROM big \
             GROUP BY 1) ON big_key = middle.id WHERE middle_key = 7",
            ["middle", "middle", "big"],
        ),
        // `small` is tested against `middle`, and not against its join with `big`.
        (
            "SELECT count(*) FROM big JOIN middle ON big_key = middle.id \
             WHERE middle_key IN (SELECT small_key FROM small WHERE n = 1)",
            ["small", "middle", "big"],
        ),
    ] {
        assert_eq!(scans(&lake, sql).await, expected, "{sql}");
        let query = Query { sql: sql.into(), is_ordered: false };
        assert_eq!(difference(&lake, &stock, &query).await, None);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_condition_that_can_fail_sees_only_the_rows_that_it_was_written_for() {
    let (lab, stock) = filled([20_000, 2000, 20]).await;
    // Were `middle` joined to `small` first, some of its rows would divide by zero.
    let sql = "SELECT count(*) FROM big JOIN middle ON big_key = middle.id AND middle.n > big.n \
        JOIN small ON middle_key = small.id AND small.n / middle.n > 1";
    let query = Query { sql: sql.into(), is_ordered: false };
    assert_eq!(difference(&lab.analyst(0, 3, PLENTY, false), &stock, &query).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn reordered_joins_give_the_rows_of_sqlite() {
    let (lab, stock) = filled([40, 15, 6]).await;
    let (mut random, mut differences) = (StdRng::seed_from_u64(1), Vec::new());
    let lakes = [1, 3].map(|cores| lab.analyst(0, cores, PLENTY, false));
    for lake in lakes.iter().cycle().take(200) {
        let tables: Vec<_> =
            (0..random.random_range(3..=5)).map(|_| *TABLES.choose(&mut random).unwrap()).collect();
        let column = |random: &mut StdRng, of: usize| {
            format!("t{of}.{}", ["id", "n", &format!("{}_key", tables[of])].choose(random).unwrap())
        };
        let mut from = format!("{} t0", tables[0]);
        for (place, table) in tables.iter().enumerate().skip(1) {
            let condition = |_| {
                let [other, third] = [0; 2].map(|_| random.random_range(0..place));
                let [a, b, c] = [place, other, third].map(|of| column(&mut random, of));
                match random.random_range(0..10) {
                    0 => format!("{a} < {b}"),
                    1 => format!("({a} = {b} OR {c} IS NULL)"),
                    2 => format!("{a} = coalesce({b}, {c})"),
                    3 => format!("{a} = {b} + 1"),
                    _ => format!("{a} = {b}"),
                }
            };
            let on = Vec::from_iter((0..1 + place % 2).map(condition)).join(" AND ");
            let kind = if random.random_ratio(1, 6) { "LEFT JOIN" } else { "JOIN" };
            let rows = match random.random_range(0..4) {
                0 => format!("(SELECT * FROM {table} WHERE n = 1)"),
                1 => format!(
                    "(SELECT max(id) AS id, n, {table}_key FROM {table} GROUP BY n, {table}_key)"
                ),
                _ => (*table).into(),
            };
            from += &format!(" {kind} {rows} t{place} ON {on}");
        }
        let [a, b] = [0, tables.len() - 1].map(|of| column(&mut random, of));
        if random.random_ratio(1, 3) {
            from += &format!(" WHERE {a} IN (SELECT small_key FROM small)");
        }
        let sql = format!("SELECT {a}, count(*), sum({b}) FROM {from} GROUP BY 1");
        differences.extend(difference(lake, &stock, &Query { sql, is_ordered: false }).await);
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}
