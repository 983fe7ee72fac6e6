//! P6 for analysts: every value keeps its storage class.

use crate::lab::{encode, table};
use crate::lab_with;
use serde_json::json;
use tidewater_model::Value;
use tidewater_model::changes::Op::Insert;
use tidewater_model::record::Event;

#[tokio::test(flavor = "multi_thread")]
async fn p6_a_mixed_column_is_shown_as_written() {
    let (mut lab, sql) = lab_with(vec![table(1, "t", &["id", "v"])]).await;
    lab.write(1, 1, Insert, json!([[1, "007"], [2, 7], [3, 2.5], [4, [1]], [5, null], [6, 7]]));
    lab.commit().await;
    let blob = json!({"base64": "AQ=="});

    let answers = [
        ("SELECT v FROM t ORDER BY v", json!([[2.5], [7], [7], ["007"], [blob], [null]])),
        ("SELECT v, count(*) FROM t GROUP BY v HAVING count(*) > 1", json!([[7, 2]])),
        ("SELECT count(DISTINCT v), count(v), min(v), max(v) FROM t", json!([[4, 5, 2.5, blob]])),
        (
            "SELECT sum(as_integer(v)), sum(as_real(v)), max(as_text(v)) FROM t",
            json!([[14, 2.5, "007"]]),
        ),
        (
            "SELECT as_blob(v), typeof(v), as_text(id), as_integer(id) FROM t WHERE id = 4",
            json!([[blob, "blob", null, 4]]),
        ),
        ("SELECT typeof(v) FROM t WHERE v IS NULL", json!([["null"]])),
        ("SELECT id FROM t WHERE v = 7.0", json!([[2], [6]])),
        ("SELECT id FROM t WHERE v IN ('007', 2.5) OR v BETWEEN 100 AND 200", json!([[1], [3]])),
        ("SELECT a.id, b.id FROM t a JOIN t b ON a.v = b.id + 1", json!([[2, 6], [6, 6]])),
        ("SELECT count(*) FROM t a JOIN t b USING (v)", json!([[7]])),
    ];
    for _ in 0..2 {
        for (query, expected) in &answers {
            assert_eq!(sql.rows(query).await, *expected, "{query}");
        }
        lab.compact().await;
    }
    for misuse in [
        "v + 1",
        "1 * v",
        "-v",
        "sum(v)",
        "avg(v)",
        "abs(v)",
        "upper(v)",
        "v || 'x'",
        "v::int",
        "concat(v, 'x')",
    ] {
        let advice = "as_integer(c), as_real(c), as_text(c) or as_blob(c)";
        sql.refuses(&format!("SELECT {misuse} FROM t"), "BAD_REQUEST", advice).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p6_integers_beside_reals_are_doubles_while_that_is_exact() {
    let (mut lab, sql) = lab_with(vec![table(1, "t", &["id", "v"])]).await;
    lab.write(1, 1, Insert, json!([[1, 2], [2, 3.0], [3, 0.5]]));
    let exact = json!(lab.commit().await);
    lab.write(1, 1, Insert, json!([[4, 9007199254740993i64]]));
    lab.commit().await;

    let classes = json!([["integer"], ["real"], ["real"]]);
    let answers = [
        ("SELECT sum(v), max(v * 2) FROM t", json!([[5.5, 6.0]])),
        (
            "SELECT v, as_integer(v), as_real(v) FROM t WHERE id < 3",
            json!([[2.0, 2, null], [3.0, null, 3.0]]),
        ),
        ("SELECT typeof(v) FROM t", classes.clone()),
        ("SELECT typeof(w) FROM (SELECT v AS w FROM t ORDER BY id LIMIT 3) s", classes.clone()),
        ("WITH c(x) AS (SELECT DISTINCT v FROM t) SELECT typeof(x) FROM c", classes.clone()),
        ("SELECT typeof(b.v) FROM t a JOIN t b USING (id)", classes.clone()),
        ("SELECT typeof(v) FROM t GROUP BY v", classes.clone()),
        (
            "SELECT typeof(v) FROM (SELECT v, rank() OVER (ORDER BY id) r FROM t) WHERE r > 0",
            classes.clone(),
        ),
        ("SELECT typeof(v) FROM (SELECT DISTINCT ON (id) v FROM t)", classes.clone()),
        (
            "SELECT typeof(v) FROM (SELECT v FROM t WHERE id > 1 UNION ALL SELECT v FROM t WHERE id = 1)",
            classes,
        ),
        ("SELECT typeof(v), count(*) FROM t GROUP BY 1", json!([["integer", 1], ["real", 2]])),
        (
            "SELECT id FROM t WHERE id IN (SELECT id FROM t WHERE typeof(v) = 'integer')",
            json!([[1]]),
        ),
        (
            "SELECT id FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE b.id = as_integer(a.v))",
            json!([[1]]),
        ),
        (
            "SELECT * EXCEPT (_db, _lsn, _time, _schema_version) FROM t WHERE typeof(v) = 'integer'",
            json!([[1, 2.0]]),
        ),
    ];
    for (query, expected) in answers {
        assert_eq!(sql.rows_at(query, exact.clone()).await, expected, "{query}");
    }
    assert_eq!(
        sql.rows("SELECT v FROM t WHERE id IN (1, 4)").await,
        json!([[2], [9007199254740993i64]])
    );
    sql.refuses("SELECT sum(v) FROM t", "BAD_REQUEST", "as_integer").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn in_a_mixed_column_one_equals_one_point_zero() {
    let (mut lab, sql) = lab_with(vec![table(1, "t", &["id", "v"])]).await;
    lab.write(1, 1, Insert, json!([[1, 1.0], [2, 1], [3, "1"]]));
    lab.commit().await;
    for (query, expected) in [
        ("SELECT v, count(*) FROM t GROUP BY v", json!([[1, 2], ["1", 1]])),
        ("SELECT DISTINCT v FROM t", json!([[1], ["1"]])),
        ("SELECT count(DISTINCT v) FROM t", json!([[2]])),
        ("SELECT id FROM t ORDER BY v, id", json!([[1], [2], [3]])),
        ("SELECT rank() OVER (ORDER BY v) FROM t", json!([[1], [1], [3]])),
        ("SELECT count(*) FROM t a JOIN t b USING (v)", json!([[5]])),
        ("SELECT id FROM t WHERE v IN (SELECT v FROM t WHERE id = 1)", json!([[1], [2]])),
        ("SELECT id FROM t WHERE v IS NOT DISTINCT FROM 1", json!([[1], [2]])),
        ("SELECT CASE v WHEN 1 THEN id END FROM t", json!([[1], [2], [null]])),
        ("SELECT v FROM t EXCEPT SELECT v FROM t WHERE id = 1", json!([["1"]])),
    ] {
        assert_eq!(sql.rows(query).await, expected, "{query}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p6_text_that_is_not_utf8_is_compared_by_its_bytes() {
    let (mut lab, sql) = lab_with(vec![table(1, "t", &["id", "v"])]).await;
    let mut changes = Vec::new();
    for (id, text) in [(1, &b"caf\xe9"[..]), (2, b"caf\xe8"), (3, "caf\u{fffd}".as_bytes())] {
        encode(&mut changes, 1, Insert, &[Value::Integer(id), Value::Text(text.to_vec())]);
    }
    lab.log(1, Event::Write, changes);
    lab.commit().await;
    for _ in 0..2 {
        assert_eq!(sql.rows("SELECT count(DISTINCT v) FROM t").await, json!([[3]]));
        assert_eq!(sql.rows("SELECT id FROM t ORDER BY v").await, json!([[2], [1], [3]]));
        assert_eq!(sql.rows("SELECT id FROM t WHERE v = 'caf\u{fffd}'").await, json!([[3]]));
        lab.compact().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn zero_equals_negative_zero() {
    let (mut lab, sql) = lab_with(vec![table(1, "t", &["id", "r"])]).await;
    lab.write(1, 1, Insert, json!([[1, 0.0], [2, -0.0], [3, 3.0]]));
    lab.commit().await;
    let distinct = sql.rows("SELECT count(DISTINCT r), avg(DISTINCT r) FROM t").await;
    let groups = sql.rows("SELECT count(*) FROM t GROUP BY r").await;
    let pairs = sql.rows("SELECT count(*) FROM t a JOIN t b USING (r)").await;
    assert_eq!([distinct, groups, pairs], [json!([[2, 1.5]]), json!([[1], [2]]), json!([[5]])]);
}
