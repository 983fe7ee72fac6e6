//! P5 for analysts: a query at a snapshot has one answer, whatever the files, cores and nodes.

use crate::lab::{Lab, encode, table};
use crate::{PLENTY, lab_with};
use rand::prelude::*;
use serde_json::{Value as Json, json};
use tidewater_model::Value;
use tidewater_model::changes::Op;
use tidewater_model::record::Event;

/// Each would vary with the order of its rows, if that were left to chance.
const QUERIES: &[&str] = &[
    "SELECT sum(x), avg(x), sum(DISTINCT x), avg(DISTINCT k), sum(k) FILTER (WHERE x > 0) FROM t",
    "SELECT k, sum(x), avg(x), min(x * 0), max(x * 0), median(x) FROM t GROUP BY k",
    "SELECT k, stddev(x), var_pop(x), corr(x, id), regr_slope(x, id), approx_distinct(s) FROM t GROUP BY k",
    "SELECT x * 0, count(*) FROM t GROUP BY 1",
    "SELECT k, s, sum(x) FROM t WHERE k < 2 GROUP BY ROLLUP (k, s)",
    "SELECT * FROM t LIMIT 30 OFFSET 20",
    "SELECT id, _db FROM t WHERE k = 3 LIMIT 30",
    "SELECT id, _db FROM t ORDER BY k LIMIT 30",
    "SELECT sum(id) FROM (SELECT id FROM t ORDER BY k DESC LIMIT 77)",
    "SELECT (SELECT s FROM t LIMIT 1), count(*) FROM t",
    "SELECT DISTINCT s FROM t LIMIT 5",
    "SELECT sum(x) FROM (SELECT x FROM t a WHERE EXISTS (SELECT 1 FROM t WHERE k = a.id) LIMIT 9)",
    "SELECT s FROM (SELECT DISTINCT ON (k) k, s FROM t ORDER BY k DESC) LIMIT 3",
    "SELECT DISTINCT ON (k) k, s, _db FROM t",
    "SELECT k FROM t WHERE id < 3 UNION ALL SELECT id FROM t WHERE id < 2",
    "SELECT a.s, b.s FROM t a JOIN t b ON a._db = b._db AND a.k = b.id WHERE a.id < 4",
    "SELECT id FROM t a WHERE id < 5 AND EXISTS (SELECT 1 FROM t b WHERE b.k = a.id LIMIT 1)",
    "SELECT k, array_agg(s), string_agg(_db, ',' ORDER BY id), array_agg(DISTINCT s) FROM t WHERE id < 9 GROUP BY k",
    "SELECT k, first_value(s), last_value(_db ORDER BY id), any_value(x) FROM t GROUP BY k",
    "SELECT _db, id, row_number() OVER (), lag(s) OVER (PARTITION BY k ORDER BY id) FROM t WHERE id < 9",
    "SELECT _db, rank() OVER w, ntile(4) OVER w, first_value(s) OVER w, sum(x) OVER w FROM t WHERE id < 9 WINDOW w AS (ORDER BY k)",
    "SELECT _db, sum(x) OVER w, stddev(x) OVER w FROM t WHERE id < 9 WINDOW w AS (ORDER BY k ROWS 3 PRECEDING)",
    "SELECT _db, stddev(x) OVER (ORDER BY k RANGE 1 PRECEDING), array_agg(id) OVER (PARTITION BY s) FROM t WHERE id < 4",
    "SELECT _db, id, _op, _lsn FROM history.t WHERE id < 3",
    "SELECT now(), current_date, count(*) FROM t WHERE _time <= now() + INTERVAL '1 minute'",
];

async fn write_rows(lab: &mut Lab, random: &mut StdRng, op: Op, rows_a_database: i64) {
    for db in 0..40 {
        let mut changes = Vec::new();
        for id in 0..rows_a_database {
            let x = (random.random::<f64>() - 0.5) * 10f64.powi(random.random_range(-30..30));
            let (k, s) = (random.random_range(0..7i64), format!("s{}", random.random_range(0..50)));
            encode(&mut changes, 1, op, &[id.into(), k.into(), Value::Real(x), s.as_str().into()]);
        }
        lab.log(db, Event::Write, changes);
    }
    lab.commit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_a_query_at_a_snapshot_always_gives_the_same_answer() {
    let mut lab = Lab::start(3, vec![table(1, "t", &["id", "k", "x", "s"])]).await;
    let random = &mut StdRng::seed_from_u64(5);
    // Enough rows for the query to be spread.
    write_rows(&mut lab, random, Op::Insert, 5000).await;
    write_rows(&mut lab, random, Op::Update, 500).await;
    let at = json!(lab.commit().await);
    let mut answers = Vec::new();
    let one_core = lab.analyst(0, 1, PLENTY, false);
    for query in QUERIES {
        answers.push(one_core.rows_at(query, at.clone()).await.to_string());
    }

    lab.publish(vec![table(1, "u", &["id", "kind", "x", "s", "more"])]);
    lab.write(1, 1, Op::Update, json!([[1, "text", "text", 1, 1]]));
    lab.commit().await;
    lab.compact().await;
    let workers = [0, 1, 2].map(|node| lab.analyst(node, node + 1, PLENTY, true));
    let many_cores = lab.analyst(1, 7, PLENTY, false);
    for (query, answer) in QUERIES.iter().zip(&answers) {
        for analyst in [&many_cores, &workers[2]] {
            let again = analyst.rows_at(query, at.clone()).await.to_string();
            assert!(again == *answer, "{query}\n{answer:.600}\n{again:.600}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_answers_hold_while_compaction_runs_and_memory_is_short() {
    let (mut lab, roomy) = lab_with(vec![table(1, "t", &["id", "k", "x", "s"])]).await;
    let random = &mut StdRng::seed_from_u64(6);
    write_rows(&mut lab, random, Op::Insert, 10_000).await;
    let at = json!(lab.commit().await);
    let cramped = lab.analyst(0, 2, 64 << 20, false);
    let queries = [
        "SELECT s, x, _db, repeat(s, 20) FROM t ORDER BY k",
        "SELECT count(*), sum(total) FROM (SELECT sum(x) total FROM t GROUP BY _db, id, repeat(s, 20))",
    ];
    for query in queries {
        let request = json!({"app": crate::lab::APP, "sql": query, "at": at, "format": "csv"});
        let expected = roomy.post(request.clone()).await;
        let (spilled, ()) = tokio::join!(cramped.post(request), lab.compact());
        assert!(
            expected.0 == 200 && spilled == expected,
            "{query}: {:.600}",
            String::from_utf8_lossy(&spilled.1)
        );
    }
    cramped.refuses("SELECT array_agg(repeat(s, 100)) FROM t", "TOO_LARGE", "memory").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn breaking_ties_changes_no_meaning() {
    let (mut lab, sql) = lab_with(vec![table(1, "t", &["id", "k", "x"])]).await;
    lab.write(1, 1, Op::Insert, json!([[1, 1, 1e100], [2, 1, 1.0], [3, 2, -1e100], [4, 3, null]]));
    lab.commit().await;
    let windows = "SELECT id, row_number() OVER w, rank() OVER w, count(*) OVER w, sum(id) OVER w,
        lead(id) OVER w, sum(id) OVER (ORDER BY k ROWS 1 PRECEDING) FROM t WINDOW w AS (ORDER BY k)";
    let expected = json!([
        [1, 1, 1, 2, 3, 2, 1],
        [2, 2, 1, 2, 3, 3, 3],
        [3, 3, 3, 3, 6, 4, 5],
        [4, 4, 4, 4, 10, null, 7]
    ]);
    assert_eq!(sql.rows(windows).await, expected);
    let totals = "SELECT sum(x), avg(id), sum(DISTINCT k), var_pop(id), string_agg(id::text, '' ORDER BY k DESC) FROM t";
    assert_eq!(sql.rows(totals).await, json!([[1.0, 2.5, 6, 1.25, "4312"]]));
    assert_eq!(
        sql.rows("SELECT sum(x), avg(x), stddev(x) FROM t WHERE id > 3").await[0],
        json!([null, null, null])
    );
    assert_eq!(
        sql.rows("SELECT id FROM (SELECT * FROM t ORDER BY k DESC LIMIT 2)").await,
        json!([[4], [3]])
    );
    let ids = |ids: &[i64]| json!(ids.iter().map(|id| [id]).collect::<Vec<_>>());
    for (query, expected) in [
        ("SELECT DISTINCT ON (k) id FROM t ORDER BY k DESC, id DESC", ids(&[4, 3, 2])),
        ("SELECT DISTINCT ON (k) id FROM t ORDER BY k DESC LIMIT 2", ids(&[4, 3])),
        ("SELECT DISTINCT k FROM t ORDER BY k DESC", ids(&[3, 2, 1])),
        ("SELECT (SELECT id FROM t b WHERE b.k = a.k LIMIT 1) FROM t a", ids(&[1, 1, 3, 4])),
        (
            "SELECT b.id FROM t a, LATERAL (SELECT id FROM t WHERE k = a.k LIMIT 1) b",
            ids(&[1, 1, 3, 4]),
        ),
        ("SELECT k FROM t UNION SELECT 9 ORDER BY 1 DESC", ids(&[9, 3, 2, 1])),
        ("SELECT k FROM t GROUP BY k HAVING k < 3 ORDER BY count(*), k", ids(&[2, 1])),
        ("SELECT id FROM t ORDER BY row_number() OVER (ORDER BY id DESC)", ids(&[4, 3, 2, 1])),
        ("SELECT id FROM t QUALIFY rank() OVER (ORDER BY k) = 1 ORDER BY id DESC", ids(&[2, 1])),
        ("WITH c AS (SELECT * FROM t) SELECT id FROM c ORDER BY -k OFFSET 1", ids(&[3, 1, 2])),
    ] {
        assert_eq!(sql.rows(query).await, expected, "{query}");
    }
    assert_ne!(sql.rows("SELECT now()").await[0][0], Json::Null);

    for (query, words) in [
        ("SELECT random()", "another answer each time"),
        (
            "SELECT id FROM t WHERE id IN (SELECT id FROM t ORDER BY uuid() LIMIT 1)",
            "another answer",
        ),
        ("SELECT id FROM t TABLESAMPLE (10 PERCENT)", "filter on a hash"),
        ("SELECT approx_median(x) FROM t", "percentile_cont"),
        ("SELECT last_value(id) OVER (ORDER BY k) FROM t", "ROWS BETWEEN"),
    ] {
        sql.refuses(query, "BAD_REQUEST", words).await;
    }
}
