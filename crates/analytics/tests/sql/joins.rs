//! A join has one answer, whether it runs by database, in memory or on disk.

use crate::lab::{Lab, encode, table};
use crate::{PLENTY, lab_with};
use serde_json::json;
use tidewater_model::Value;
use tidewater_model::changes::Op::Insert;
use tidewater_model::record::Event;

async fn fill(lab: &mut Lab, databases: u64, rows: i64) {
    for db in 0..databases {
        let mut changes = Vec::new();
        for id in 0..rows {
            let k = if id % 50 == 7 { Value::Null } else { (id * 7 % (rows + 90)).into() };
            encode(&mut changes, 1, Insert, &[id.into(), k, format!("{db}-{id}").as_str().into()]);
        }
        encode(&mut changes, 2, Insert, &[Value::Integer(db as i64)]);
        lab.log(db, Event::Write, changes);
    }
    lab.commit().await;
}

fn tables() -> Vec<tidewater_model::schema::Table> {
    vec![table(1, "t", &["id", "k", "s"]), table(2, "u", &["id"])]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_join_by_database_equals_one_across_them() {
    let mut lab = Lab::start(2, tables()).await;
    fill(&mut lab, 60, 4000).await;
    let [spread, _worker] = [0, 1].map(|node| lab.analyst(node, 3, PLENTY, true));
    let totals = "count(*), count(a.s), count(b.id), sum(a.id), min(b._db)";
    for query in [
        format!("SELECT {totals} FROM t a JOIN t b ON SAME AND a.k = b.id"),
        format!("SELECT {totals} FROM t a LEFT JOIN u b ON SAME AND a.k = b.id AND a.id > 3"),
        format!("SELECT {totals} FROM t a FULL JOIN t b ON SAME AND a.k = b.id WHERE a.s IS NULL"),
        format!("SELECT {totals} FROM t a JOIN u b ON SAME JOIN t c ON c.id = b.id AND c.s = a.s"),
        "SELECT a._db, a.id, count(*) FROM u a JOIN t b ON SAME GROUP BY 1, 2".into(),
        "SELECT count(*) FROM t a WHERE NOT EXISTS (SELECT 1 FROM t b WHERE SAME AND b.k = a.id)"
            .into(),
    ] {
        let [by_database, across] =
            ["a._db = b._db", "a._db || '' = b._db || ''"].map(|same| query.replace("SAME", same));
        let plan = spread.rows(&format!("EXPLAIN {by_database}")).await.to_string();
        assert!(plan.contains("ByDatabase") && plan.contains("Network"), "{plan}");
        assert_eq!(spread.rows(&by_database).await, spread.rows(&across).await, "{query}");
    }
    let filtered = "SELECT count(*) FILTER (WHERE id < 3) OVER (PARTITION BY _db) AS n FROM t";
    assert_eq!(spread.rows(&format!("SELECT max(n) FROM ({filtered})")).await, json!([[3]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outer_join_never_loses_a_column_that_it_joins_by_name() {
    let (mut lab, sql) = lab_with(tables()).await;
    lab.write(1, 1, Insert, json!([[1, 5, "x"]]));
    lab.write(1, 2, Insert, json!([[2]]));
    lab.commit().await;
    let [left, right] = ["(SELECT id, _db FROM u)", "(SELECT id, _db FROM t)"];
    for [a, b, c] in [["a", "b", "c"], ["z", "b", "zz"], ["m", "n", "b"]] {
        let joined = format!("{left} {a} LEFT JOIN {right} {b} USING (id, _db)");
        for query in [
            format!("SELECT id, _db FROM {joined}"),
            format!("SELECT * FROM {joined} ORDER BY {a}.id"),
            format!("SELECT * FROM (SELECT * FROM ({joined})) WHERE id = 2"),
            format!("SELECT * FROM {joined} LEFT JOIN {right} {c} USING (id, _db)"),
        ] {
            assert_eq!(sql.rows(&query).await, json!([[2, "db1"]]), "{query}");
        }
    }
    for join in ["RIGHT JOIN t USING (id)", "FULL JOIN t USING (id)", "NATURAL LEFT JOIN t"] {
        sql.refuses(&format!("SELECT * FROM u {join}"), "BAD_REQUEST", "write ON").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subquery_neither_repeats_nor_loses_the_outer_rows() {
    let (mut lab, sql) = lab_with(tables()).await;
    lab.write(1, 1, Insert, json!([[1, 5, "x"], [2, 6, "y"]]));
    lab.write(2, 1, Insert, json!([[3, 7, "z"]]));
    lab.write(1, 2, Insert, json!([[1], [2]]));
    lab.commit().await;
    let own = "FROM u WHERE u._db = t._db";
    for (test, ids) in [
        ("id >= (SELECT id FROM u LIMIT 1)".into(), json!([[1], [2], [3]])),
        ("id = (SELECT id FROM u ORDER BY id DESC LIMIT 1)".into(), json!([[2]])),
        ("id = (SELECT id FROM u ORDER BY id LIMIT 2 OFFSET 1)".into(), json!([[2]])),
        ("(SELECT id FROM u WHERE id > 5) IS NULL".into(), json!([[1], [2], [3]])),
        (format!("id IN (SELECT max(id) {own})"), json!([[2]])),
        (format!("0 = (SELECT count(*) {own})"), json!([[3]])),
        (format!("EXISTS (SELECT count(*) {own} GROUP BY id)"), json!([[1], [2]])),
        (format!("EXISTS (SELECT max(id) {own})"), json!([[1], [2], [3]])),
        (format!("0 IN (SELECT count(*) {own})"), json!([[3]])),
        (format!("id NOT IN (SELECT max(id) {own})"), json!([[1]])),
        (format!("EXISTS (SELECT 1 {own} LIMIT 1 OFFSET 1)"), json!([[1], [2]])),
        (format!("EXISTS (SELECT 1 {own} LIMIT 1 OFFSET 2)"), json!([])),
        (format!("id IN (SELECT row_number() OVER (ORDER BY id) {own})"), json!([[1], [2]])),
        (
            format!("EXISTS (SELECT 1 FROM u a LEFT JOIN (SELECT id {own}) b ON a.id = b.id)"),
            json!([[1], [2], [3]]),
        ),
    ] {
        assert_eq!(sql.rows(&format!("SELECT id FROM t WHERE {test}")).await, ids, "{test}");
    }
    for (test, advice) in [
        (format!("EXISTS (SELECT DISTINCT ON (id) 1 {own})"), "as a join"),
        (format!("true ORDER BY (SELECT count(*) {own})"), "in the select list"),
        ("1 = (SELECT max(t.id) FROM u)".into(), "compute it outside"),
    ] {
        sql.refuses(&format!("SELECT id FROM t WHERE {test}"), "BAD_REQUEST", advice).await;
    }
    let lateral = format!("LATERAL (SELECT id {own} AND u.id >= t.id ORDER BY id LIMIT 1) l");
    for (query, expected) in [
        (format!("SELECT t.id, l.id FROM t, {lateral}"), json!([[1, 1], [2, 2]])),
        (
            format!("SELECT l.id FROM t LEFT JOIN {lateral} ON l.id > 1"),
            json!([[2], [null], [null]]),
        ),
        ("SELECT id IN (SELECT id FROM u) FROM t ORDER BY id".into(), json!([[1], [1], [0]])),
        (format!("SELECT id >= ALL (SELECT id {own}) FROM t ORDER BY id"), json!([[0], [1], [1]])),
        (format!("SELECT id < ANY (SELECT id {own}) FROM t ORDER BY id"), json!([[1], [0], [0]])),
        (
            format!("SELECT _db FROM t ORDER BY (SELECT count(*) {own})"),
            json!([["db2"], ["db1"], ["db1"]]),
        ),
    ] {
        assert_eq!(sql.rows(&query).await, expected, "{query}");
    }
    for operator in ["INTERSECT", "EXCEPT"] {
        let query = format!("SELECT _db FROM t {operator} ALL SELECT 'db1'");
        sql.refuses(&query, "BAD_REQUEST", "leave out ALL").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_means_the_older_database_until_the_lake_has_its_deletion() {
    let (mut lab, sql) = lab_with(tables()).await;
    fill(&mut lab, 1, 1).await;
    for twin in 1..8 {
        lab.create(twin, "db0");
        lab.write(twin, 2, Insert, json!([[twin]]));
    }
    lab.write(8, 2, Insert, json!([[8]]));
    lab.write(7, 1, Insert, json!([[8, 5, "x"], [9, 6, "y"]]));
    lab.commit().await;
    let newest = sql.rows("SELECT 'db0#' || _db_id FROM u WHERE id = 7").await[0][0].clone();
    for (query, expected) in [
        ("SELECT count(*), count(DISTINCT _db) FROM u", json!([[9, 9]])),
        ("SELECT id FROM u WHERE _db = 'db0'", json!([[0]])),
        ("SELECT id FROM u WHERE _db = (SELECT _db FROM t WHERE id = 9)", json!([[7]])),
        (&format!("SELECT id FROM u WHERE _db = {newest}").replace('"', "'"), json!([[7]])),
        ("SELECT count(*), sum(a.id - b.id) FROM u a JOIN u b USING (_db)", json!([[9, 0]])),
        ("SELECT a.id, b.id FROM t a JOIN u b USING (_db)", json!([[0, 0], [8, 7], [9, 7]])),
        ("SELECT count(DISTINCT _db_id) FROM history.u", json!([[9]])),
    ] {
        assert_eq!(sql.rows(query).await, expected, "{query}");
    }
    // A merge join has its smaller side put on the left.
    let merging = lab.merging_analyst(3);
    for from in ["t a JOIN u b", "u b JOIN t a"] {
        let query = format!("SELECT count(*) FROM {from} ON a._db = b._db AND a.id > b.id + 1");
        assert_eq!(merging.rows(&query).await, json!([[1]]), "{query}");
    }
    let narrowed = "SELECT DISTINCT a._db, b._db FROM t a JOIN t b ON a._db = b._db AND b.id > a.k";
    assert_eq!(merging.rows(narrowed).await, json!([[newest, newest]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_a_join_that_outgrows_memory_spills_and_gives_the_same_answer() {
    let (mut lab, roomy) = lab_with(tables()).await;
    fill(&mut lab, 20, 8000).await;
    let cramped = lab.analyst(0, 2, 48 << 20, false);
    // Each row takes about 400 bytes, so a side is larger than all the memory.
    let wide = "WITH w AS (SELECT *, repeat(s, 60) AS text FROM t)";
    let totals = "count(*), min(a.text), max(b.text)";
    let all = "(SELECT text FROM w WHERE id >= 0)";
    let one = "(SELECT text FROM w WHERE s = '1-1' OR k < 0)";
    for query in [
        format!("SELECT {totals} FROM w a JOIN w b USING (s, _time)"),
        format!("SELECT {totals} FROM w a FULL JOIN w b ON a.s = b.s AND a.k > b.id"),
        // The planner guesses that `a` is the smaller side.
        format!("SELECT {totals} FROM {all} a, {one} b"),
        "SELECT count(*) FROM w WHERE text NOT IN (SELECT text FROM w WHERE id > 5)".into(),
        "SELECT count(*), min(text) FROM w WHERE k NOT IN (SELECT k FROM w WHERE id < 5)".into(),
        "SELECT count(*), min(text) FROM w WHERE k NOT IN (SELECT k FROM w WHERE id < 9)".into(),
        "SELECT count(*), min(text) FROM w WHERE k NOT IN (SELECT k FROM w WHERE id < 0)".into(),
        "SELECT a.s FROM w a LEFT JOIN w b ON a.text = b.text AND b.id > 1 WHERE b.s IS NULL"
            .into(),
    ] {
        let query = format!("{wide} {query}");
        assert_eq!(cramped.rows(&query).await, roomy.rows(&query).await, "{query}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_join_with_no_equality_keeps_its_rows_when_memory_is_short() {
    let (mut lab, roomy) = lab_with(vec![table(1, "t", &["id"])]).await;
    for db in 0..8 {
        lab.write(db, 1, Insert, json!((1..=1000).map(|id| [id]).collect::<Vec<_>>()));
    }
    lab.commit().await;
    // The size of a list is unknown, so the wide side stays the one that is held.
    let wide = "(SELECT id, repeat(lpad(id::text, 4), 3000) s FROM t) a";
    let few = "(SELECT unnest(ARRAY[id - 1]) id FROM t WHERE id < 5) b";
    let totals = |kind| {
        format!(
            "SELECT count(*), count(a.id), count(b.id), max(length(s)) FROM {wide} {kind} JOIN {few} ON a.id < b.id"
        )
    };
    // Whether a part ends with the last row depends on the memory.
    for (cores, mib) in [(1, 48), (1, 64), (4, 48), (4, 64), (4, 80)] {
        let cramped = lab.analyst(0, cores, mib << 20, false);
        for query in ["INNER", "LEFT", "RIGHT", "FULL"].map(totals) {
            assert_eq!(cramped.rows(&query).await, roomy.rows(&query).await, "{mib} MiB: {query}");
        }
    }
}
