//! What a query may not do, and bad input.

use crate::lab::{APP, table};
use crate::lab_with;
use serde_json::json;
use tidewater_model::changes::Op::Insert;

#[tokio::test(flavor = "multi_thread")]
async fn nothing_writes_or_reaches_a_file() {
    let (_lab, sql) = lab_with(vec![table(1, "t", &["id"])]).await;
    let folder = tempfile::tempdir().unwrap();
    let (secret, copy) = (folder.path().join("secret.csv"), folder.path().join("copy.csv"));
    std::fs::write(&secret, "a\n1\n").unwrap();
    let (secret, target) = (secret.display(), copy.display());

    for write in [
        "INSERT INTO t (id) VALUES (1)",
        "UPDATE t SET id = 2",
        "DELETE FROM t",
        "DROP TABLE t",
        "CREATE TABLE u AS SELECT 1",
        "CREATE VIEW u AS SELECT 1",
        "SELECT 1 INTO u",
        "EXPLAIN ANALYZE DELETE FROM t",
        "SET datafusion.execution.target_partitions = 1",
        &format!("COPY t TO '{target}'"),
        &format!("CREATE EXTERNAL TABLE u STORED AS PARQUET LOCATION '{secret}'"),
    ] {
        sql.refuses(write, "READ_ONLY", "read-only").await;
    }
    sql.refuses(&format!("SELECT * FROM read_csv('{secret}')"), "BAD_REQUEST", "read_csv() is not")
        .await;
    for read in [format!("'{secret}'"), format!("\"{secret}\"")] {
        sql.refuses(&format!("SELECT * FROM {read}"), "BAD_REQUEST", "not found").await;
    }
    assert!(!copy.exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn integer_overflow_is_an_error() {
    let (mut lab, sql) = lab_with(vec![table(1, "t", &["id", "n"])]).await;
    lab.write(1, 1, Insert, json!([[1, i64::MAX], [2, i64::MAX], [3, i64::MIN]]));
    lab.commit().await;
    for overflow in [
        "sum(n) FROM t WHERE id < 3",
        "sum(n) FROM t GROUP BY id < 3",
        "sum(n) OVER (ORDER BY id) FROM t",
        "n + 1 FROM t",
        "n - 1 FROM t",
        "n * 2 FROM t",
        "-n FROM t",
        "9223372036854775807 + 1",
    ] {
        sql.refuses(&format!("SELECT {overflow}"), "BAD_REQUEST", "overflow").await;
    }
    assert_eq!(sql.rows("SELECT sum(n) FROM t").await, json!([[i64::MAX - 1]]));
    assert_eq!(
        sql.rows("SELECT CAST(n AS INTEGER), CAST(0.1 AS REAL) FROM t LIMIT 1").await,
        json!([[i64::MAX, 0.1]])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_requests_get_their_codes() {
    let (_lab, sql) = lab_with(vec![table(1, "t", &["id"])]).await;
    for (request, status) in [
        (json!({"app": "nobody", "sql": "SELECT 1"}), 404),
        (json!({"app": "../x", "sql": "SELECT 1"}), 400),
        (json!({"app": APP}), 400),
        (json!({"app": APP, "sql": "SELECT 1", "at": "tuesday"}), 400),
        (json!({"app": APP, "sql": "SELECT 1", "at": -1}), 400),
        (json!({"app": APP, "sql": "SELECT 1", "At": 1}), 400),
    ] {
        assert_eq!(sql.post(request.clone()).await.0, status, "{request}");
    }
    sql.refuses("", "BAD_REQUEST", "one SQL statement").await;
    sql.refuses("SELECT 1; SELECT 2", "BAD_REQUEST", "one SQL statement").await;
    sql.refuses("SELECT nothing FROM t", "BAD_REQUEST", "nothing").await;
    sql.refuses("SELECT $1", "BAD_REQUEST", "$1").await;
    sql.refuses(&format!("SELECT 1{}", " + 1".repeat(100_000)), "TOO_LARGE", "operators").await;
    sql.refuses(&format!("SELECT 1{}", " + 1".repeat(900)), "TOO_LARGE", "deep").await;
    let nested = format!("SELECT {}1{}", "(".repeat(9999), ")".repeat(9999));
    sql.refuses(&nested, "BAD_REQUEST", "recursion").await;
    assert_eq!(sql.rows(&format!("SELECT 1{} AS n", " + 1".repeat(90))).await, json!([[91]]));
    let long_list = (0..20_000).map(|n| n.to_string()).collect::<Vec<_>>().join(", ");
    assert_eq!(sql.rows(&format!("SELECT id FROM t WHERE id IN ({long_list})")).await, json!([]));
}
