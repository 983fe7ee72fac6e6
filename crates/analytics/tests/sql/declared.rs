//! Operations get a column in its declared type. A snapshot from before that rule refuses those that would err.

use crate::PLENTY;
use crate::lab::{Analyst, Lab, value};
use serde_json::{Value as Json, json};
use tidewater_model::updates::ClusterVersion;

fn insert(lab: &mut Lab, db: u64, table: &str, rows: Json) {
    let row = |row: &Json| row.as_array().unwrap().iter().map(value).collect();
    lab.insert(db, table, &Vec::from_iter(rows.as_array().unwrap().iter().map(row)));
}

async fn retyped_under(version: u32) -> (Lab, Analyst) {
    let first = "CREATE TABLE t(id INTEGER PRIMARY KEY, at TEXT, amount REAL, n TEXT, done TEXT);
        CREATE TABLE u(id INTEGER PRIMARY KEY, began INTEGER, seen DATETIME);
        CREATE VIEW v AS SELECT NULL AS began, 0 AS id UNION ALL SELECT began, id FROM u;
        CREATE VIEW latest AS SELECT max(seen) AS seen FROM u;
        PRAGMA time_unit = 'u.began seconds'";
    let mut lab = Lab::migrated_under(ClusterVersion(version), 1, first).await;
    let rows = [
        json!([1, "2027-01-05T09:00:00Z", 19.99, "007", "1"]),
        json!([2, "2027-01-05 14:03:00", 0.1, "7", "0"]),
        json!([3, "2027-01-05T14:03:00Z", 0.2, "10", "1"]),
    ];
    insert(&mut lab, 1, "t", json!(rows));
    insert(&mut lab, 1, "u", json!([[1, 1_799_157_780, "2027-01-05 14:03:00"]]));
    let types = [("at", "DATETIME"), ("amount", "DECIMAL(12,2)"), ("n", "INT"), ("done", "BOOL")];
    lab.migrate(
        &types.map(|(it, to)| format!("ALTER TABLE t ALTER COLUMN {it} TO {it} {to};")).concat(),
    );
    lab.commit().await;
    let sql = lab.analyst(0, 2, PLENTY, false);
    (lab, sql)
}

/// Each with its answer, and with a way to ask it that the first rules answer too.
fn misread_at_first() -> Vec<(&'static str, Json, &'static str)> {
    vec![
        (
            "SELECT id FROM t ORDER BY at, id",
            json!([[1], [2], [3]]),
            "SELECT id FROM t ORDER BY at::timestamptz, id",
        ),
        (
            "SELECT count(DISTINCT at) FROM t",
            json!([[2]]),
            "SELECT count(DISTINCT at::timestamptz) FROM t",
        ),
        (
            "SELECT rank() OVER (ORDER BY at) FROM t ORDER BY id",
            json!([[1], [2], [2]]),
            "SELECT rank() OVER (ORDER BY at::timestamptz) FROM t ORDER BY id",
        ),
        (
            "SELECT min(at) FROM t",
            json!([["2027-01-05T09:00:00"]]),
            "SELECT min(at::timestamp) FROM t",
        ),
        (
            "SELECT sum(trunc(amount * 100))::bigint FROM t",
            json!([[2029]]),
            "SELECT sum(trunc(amount::numeric(12,2) * 100))::bigint FROM t",
        ),
        (
            "SELECT count(*) FROM t WHERE done = 't'",
            json!([[2]]),
            "SELECT count(*) FROM t WHERE done = true",
        ),
        (
            "SELECT id FROM v WHERE began > '2027-01-01'",
            json!([[1]]),
            "SELECT id FROM v WHERE to_timestamp(as_integer(began)) > '2027-01-01'",
        ),
        (
            "SELECT count(*) FROM latest WHERE seen > '2027-01-05T12:00:00Z'",
            json!([[1]]),
            "SELECT count(*) FROM latest WHERE seen::timestamptz > '2027-01-05T12:00:00Z'",
        ),
        (
            "SELECT (SELECT seen FROM u) = '2027-01-05T15:03+01:00'",
            json!([[1]]),
            "SELECT (SELECT seen FROM u) = '2027-01-05T15:03+01:00'::timestamptz",
        ),
        (
            "SELECT nullif(greatest(seen, '2027-01-05T15:00+01:00'), seen) FROM u",
            json!([[null]]),
            "SELECT nullif(greatest(seen, '2027-01-05T15:00+01:00'::timestamptz), seen) FROM u",
        ),
    ]
}

/// Under both rules.
async fn check_bare_columns(sql: &Analyst) {
    for (query, expected) in [
        ("SELECT n, at FROM t WHERE id = 1", json!([["007", "2027-01-05T09:00:00Z"]])),
        ("SELECT n AS x, n FROM t WHERE n = 7 ORDER BY id", json!([["007", "007"], ["7", "7"]])),
        ("SELECT n, count(*) FROM t GROUP BY n ORDER BY n", json!([["007", 2], ["10", 1]])),
        ("SELECT DISTINCT n FROM t ORDER BY 1", json!([["007"], ["10"]])),
        ("SELECT DISTINCT ON (n) n FROM t ORDER BY n, id", json!([["007"], ["10"]])),
        (
            "SELECT b.n FROM t a LEFT JOIN t b ON b.id = a.id - 1 WHERE a.id < 3 ORDER BY a.id",
            json!([[null], ["007"]]),
        ),
        ("WITH w(m) AS (SELECT n FROM t ORDER BY id LIMIT 1) SELECT * FROM w", json!([["007"]])),
        (
            "SELECT n, typeof(n), row_number() OVER (ORDER BY id) FROM history.t ORDER BY id LIMIT 1",
            json!([["007", "text", 1]]),
        ),
        ("SELECT seen FROM latest", json!([["2027-01-05 14:03:00"]])),
        ("SELECT sum(n), count(at) FROM t WHERE at > '2027-01-05T12:00:00Z'", json!([[17, 2]])),
    ] {
        assert_eq!(sql.rows(query).await, expected, "{query}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_operation_gets_the_declared_type_and_a_bare_column_stays_as_written() {
    let (_lab, sql) = retyped_under(5).await;
    for (query, expected, _) in misread_at_first() {
        assert_eq!(sql.rows(query).await, expected, "{query}");
    }
    check_bare_columns(&sql).await;
    let converted =
        "SELECT n::bigint, max(n) OVER (), greatest(n, 8), as_written(n) FROM t WHERE id = 1";
    assert_eq!(sql.rows(converted).await, json!([[7, 7, 8, "007"]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_the_first_rules_refuse_what_they_would_misread_and_keep_their_other_answers() {
    let (_lab, sql) = retyped_under(4).await;
    for (query, expected, with_cast) in misread_at_first() {
        sql.refuses(query, "BAD_REQUEST", "ast it").await;
        assert_eq!(sql.rows(with_cast).await, expected, "{with_cast}");
    }
    check_bare_columns(&sql).await;
    assert_eq!(sql.rows("SELECT min(n) FROM t WHERE id <> 2").await, json!([["007"]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_time_is_read_in_the_unit_of_its_writer() {
    let first = "CREATE TABLE t(id INTEGER PRIMARY KEY, at DATETIME); PRAGMA time_unit = seconds";
    for version in [4, 5] {
        let mut lab = Lab::migrated_under(ClusterVersion(version), 1, first).await;
        insert(&mut lab, 1, "t", json!([[1, 1_799_157_780]]));
        lab.migrate("UPDATE t SET at = at * 1000; PRAGMA time_unit = milliseconds");
        insert(&mut lab, 1, "t", json!([[1, 1_799_157_780_000i64], [2, 1_799_157_780]]));
        lab.commit().await;
        let sql = lab.analyst(0, 2, PLENTY, false);
        let times = "SELECT DISTINCT at FROM history.t WHERE id = 1";
        if version == 4 {
            sql.refuses(times, "BAD_REQUEST", "as_written(at)").await;
            assert_eq!(sql.rows("SELECT count(as_written(at)) FROM history.t").await, json!([[3]]));
        } else {
            assert_eq!(sql.rows(times).await, json!([["2027-01-05T14:03:00"]]));
            sql.refuses("SELECT max(at) FROM t", "BAD_REQUEST", "another unit").await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_that_unites_a_column_with_a_formula_gives_all_of_its_sound_values() {
    let schema = "CREATE TABLE t(id INTEGER PRIMARY KEY, amount DECIMAL(12,2), at DATETIME, n INT);
        CREATE VIEW v AS SELECT amount, at, n FROM t UNION ALL SELECT amount / 8.0, 'never', n + 1 FROM t";
    let mut lab = Lab::migrated(1, schema).await;
    insert(&mut lab, 1, "t", json!([[1, 100.1 - 100.0, "2027-01-05 14:03:00", ""]]));
    insert(&mut lab, 1, "t", json!([[2, 1, null, 1]]));
    lab.commit().await;
    let sql = lab.analyst(0, 2, PLENTY, false);
    let amounts = "SELECT amount::text FROM v WHERE amount >= 0.1 ORDER BY 1";
    assert_eq!(sql.rows(amounts).await, json!([["0.1"], ["0.125"], ["1"]]));
    assert_eq!(sql.rows("SELECT * FROM v").await.as_array().unwrap().len(), 4);
    let late = |at| format!("SELECT count(*) FROM v WHERE {at} > '2027-01-05T12:00:00Z'");
    sql.refuses(&late("at"), "BAD_REQUEST", "Cast it").await;
    assert_eq!(sql.rows(&late("try_cast(at AS timestamptz)")).await, json!([[1]]));
    let labels = "SELECT at FROM v WHERE at <> 'never' GROUP BY at";
    assert_eq!(sql.rows(labels).await, json!([["2027-01-05 14:03:00"]]));
    sql.refuses("SELECT count(*) FROM v WHERE n > 8", "BAD_REQUEST", "as_integer").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subquery_with_several_rows_fails_only_where_its_value_is_used() {
    let mut lab = Lab::migrated(1, "CREATE TABLE t(id INTEGER PRIMARY KEY, k INTEGER)").await;
    insert(&mut lab, 1, "t", json!([[1, 1], [2, 2], [3, 2]]));
    lab.commit().await;
    let sql = lab.analyst(0, 2, PLENTY, false);
    let of_k = "(SELECT id FROM t u WHERE u.k = t.id)";
    for query in [format!("SELECT {of_k} FROM t"), "SELECT (SELECT k FROM t WHERE k = 2)".into()] {
        sql.refuses(&query, "BAD_REQUEST", "more than one row").await;
    }
    for (query, expected) in [
        (format!("SELECT {of_k} FROM t WHERE id <> 2 ORDER BY id"), json!([[1], [null]])),
        (format!("SELECT id FROM t WHERE {of_k} = 1 AND id <> 2"), json!([[1]])),
        (
            "SELECT CASE WHEN id > 3 THEN (SELECT k FROM t) END FROM t LIMIT 1".into(),
            json!([[null]]),
        ),
        ("SELECT (SELECT id FROM t ORDER BY id DESC LIMIT 1)".into(), json!([[3]])),
    ] {
        assert_eq!(sql.rows(&query).await, expected, "{query}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_of_a_rollup_may_begin_with_a_bracket() {
    let mut lab = Lab::migrated(1, "CREATE TABLE t(id INTEGER PRIMARY KEY)").await;
    insert(&mut lab, 1, "t", json!([[1]]));
    lab.commit().await;
    let sql = lab.analyst(0, 2, PLENTY, false);
    for keys in
        ["ROLLUP((id + 1)::text)", "CUBE ((id + 1)::text )", "GROUPING SETS ((id + 1)::text, ())"]
    {
        let query = format!("SELECT (id + 1)::text FROM t GROUP BY {keys} ORDER BY 1");
        assert_eq!(sql.rows(&query).await, json!([["2"], [null]]), "{keys}");
    }
}
