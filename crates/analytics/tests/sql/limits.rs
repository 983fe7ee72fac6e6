//! Queries that are short to write, and would be long, deep or large to plan or to run.

use crate::lab::{Lab, table};
use crate::lab_with;
use serde_json::json;
use tidewater_model::changes::Op::Insert;

fn nested(before: &str, middle: &str, after: &str, depth: usize) -> String {
    format!("{}{middle}{}", before.repeat(depth), after.repeat(depth))
}

/// `PREVIOUS` in `step` is the step before.
fn steps(step: &str, count: usize) -> String {
    let later = |n| format!(", s{} AS ({})", n + 1, step.replace("PREVIOUS", &format!("s{n}")));
    let later: String = (0..count).map(later).collect();
    format!("WITH s0 AS (SELECT n FROM t){later} SELECT max(n) FROM s{count} WHERE n > 0")
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_too_large_to_plan_is_refused() {
    let (_lab, sql) = lab_with(vec![table(1, "t", &["id", "n"])]).await;
    let tables = Vec::from_iter((0..3000).map(|n| format!("t t{n}")));
    let keys = Vec::from_iter((0..40).map(|n| format!("id + {n}")));
    for query in [
        format!("SELECT 1{}", " UNION SELECT 1".repeat(900)),
        format!("SELECT 1 FROM {}", tables.join(", ")),
        format!("SELECT 1 FROM t GROUP BY CUBE ({})", keys.join(", ")),
        format!("SELECT {}", nested("CAST(", "1 1", " AS text)", 40)),
        format!("SELECT {}", nested("((", "true", ", 1) < (true, 2))", 30)),
        format!("SELECT {} FROM t", nested("coalesce(1 + ", "length(id)", ", 0)", 30)),
        nested(
            "SELECT sum(9 / length(id)) FILTER (WHERE length(n) < (",
            "SELECT 5",
            ")) FROM t",
            24,
        ),
        nested("SELECT DISTINCT ON (1) (", "SELECT 1", ")", 30),
        steps("SELECT n FROM PREVIOUS UNION ALL SELECT n FROM PREVIOUS", 40),
        steps("SELECT n FROM PREVIOUS", 900),
        format!("SELECT {}'1'", "INTERVAL ".repeat(100_000)),
        format!("SELECT {}'1'", "INTERVAL ".repeat(1900)),
        format!(
            "SELECT {} FROM t",
            nested("CASE WHEN ", "n > 'a'", " THEN n > 'b' ELSE id > 'c' END", 30)
        ),
    ] {
        sql.refuses(&query, "TOO_LARGE", "").await;
    }
    for query in [
        format!("SELECT 1 FROM {}", nested("(", "t", ")", 50_000)),
        format!("SELECT 1::{}", nested("Nullable(", "int", ")", 50_000)),
    ] {
        sql.refuses(&query, "BAD_REQUEST", "recursion").await;
    }
    let cases = nested("upper(CASE WHEN id > 'a' THEN ", "n", " END)", 40);
    sql.refuses(&format!("SELECT {cases} FROM t"), "BAD_REQUEST", "in a subquery").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn long_queries_within_the_limits_are_answered() {
    let (mut lab, sql) = lab_with(vec![table(1, "t", &["id", "n"])]).await;
    lab.write(1, 1, Insert, json!([[1, 7], [2, 9]]));
    lab.commit().await;
    for query in [
        steps("SELECT coalesce(nullif(n, 100), n) AS n FROM PREVIOUS", 30),
        steps("SELECT CASE WHEN n > 50 THEN n - 1 ELSE n END AS n FROM PREVIOUS WHERE n < 99", 30),
        steps("SELECT n FROM PREVIOUS", 150),
        format!("SELECT max(n) FROM t WHERE true{}", " OR true".repeat(300)),
        format!("SELECT max({}) FROM t", nested("coalesce(", "n", ", id)", 40)),
        format!("SELECT max(n) FROM (SELECT 9 AS n{})", " UNION ALL SELECT 1".repeat(100)),
    ] {
        assert_eq!(sql.rows(&query).await, json!([[9]]), "{query:.200}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_lists_of_a_window_count_against_the_memory_for_queries() {
    let mut lab = Lab::start(1, vec![table(1, "t", &["id", "s"])]).await;
    let rows = Vec::from_iter((0..3000).map(|id| json!([id, "x".repeat(20)])));
    lab.write(1, 1, Insert, json!(rows));
    lab.commit().await;
    let sql = lab.analyst(0, 2, 32 << 20, false);
    let longest = |window: &str| {
        format!(
            "SELECT max(length(list)) FROM (SELECT string_agg(s, ',') OVER ({window}) list FROM t)"
        )
    };
    for window in ["", "ORDER BY id ROWS UNBOUNDED PRECEDING"] {
        sql.refuses(&longest(window), "TOO_LARGE", "memory").await;
    }
    for window in
        ["PARTITION BY id / 10", "PARTITION BY id / 10 ORDER BY id ROWS UNBOUNDED PRECEDING"]
    {
        assert_eq!(sql.rows(&longest(window)).await, json!([[209]]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_window_holds_only_a_few_partitions_and_counts_them() {
    let lab = Lab::start(1, vec![table(1, "t", &["id"])]).await;
    let sql = lab.analyst(0, 1, 32 << 20, false);
    let totals = |window: &str| {
        format!(
            "SELECT min(total), max(total), count(*) FROM (SELECT count(n) OVER ({window}) total FROM range(3000000) r(n))"
        )
    };
    sql.refuses(&totals(""), "TOO_LARGE", "memory").await;
    for size in [3, 20_000] {
        let expected = json!([[size, size, 3_000_000]]);
        assert_eq!(sql.rows(&totals(&format!("PARTITION BY n / {size}"))).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sorts_that_each_fit_in_memory_do_not_fail_for_running_together() {
    let lab = Lab::start(1, vec![table(1, "t", &["id"])]).await;
    let sql = lab.analyst(0, 4, 16 << 20, false);
    let query = "SELECT n, length(s) FROM (SELECT n, n || repeat('x', 300) s FROM range(60000) r(n) \
                 ORDER BY s LIMIT 1 OFFSET 59999)";
    for rows in futures::future::join_all([query; 12].map(|query| sql.rows(query))).await {
        assert_eq!(rows, json!([[9, 301]]));
    }
}
