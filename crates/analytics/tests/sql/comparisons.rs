//! Comparisons give the rows that they would at a home.

use crate::lab::{Lab, table};
use crate::{PLENTY, lab_with};
use serde_json::json;
use tidewater_model::Value;
use tidewater_model::changes::Op::Insert;
use tidewater_model::updates::ClusterVersion;

#[tokio::test(flavor = "multi_thread")]
async fn text_follows_the_collation_of_its_column() {
    let mut t = table(1, "t", &["id", "n", "r", "b", "m"]);
    t.sql = "CREATE TABLE t(id, n COLLATE NOCASE, r TEXT COLLATE \"rtrim\", b, m COLLATE nocase)"
        .into();
    let (mut lab, sql) = lab_with(vec![t]).await;
    let rows = json!([
        [1, "a", "x", "A", 1],
        [2, "B", "x ", "b", "Q"],
        [3, "A", "y", "A", "q"],
        [4, "É", "y", "é", null]
    ]);
    lab.write(1, 1, Insert, rows);
    lab.commit().await;
    for (query, expected) in [
        ("SELECT id FROM t WHERE n = 'A' OR 'é' = n", json!([[1], [3]])),
        ("SELECT id FROM t WHERE r = 'x' AND n NOT IN ('A', 'c')", json!([[2]])),
        ("SELECT id FROM t WHERE m = 'q' AND n BETWEEN 'b' AND 'c'", json!([[2]])),
        ("SELECT n = b, b = n, n || '' = b FROM t WHERE id = 1", json!([[1, 0, 0]])),
        ("SELECT CASE n WHEN 'b' THEN id END FROM t WHERE id = 2", json!([[2]])),
        ("SELECT id FROM t WHERE CAST(n AS TEXT) = 'A'", json!([[1], [3]])),
        ("SELECT rank() OVER (ORDER BY n) FROM t", json!([[1], [1], [3], [4]])),
        ("SELECT id FROM t ORDER BY n, id", json!([[1], [3], [2], [4]])),
        ("SELECT n, count(*) FROM t GROUP BY n ORDER BY n", json!([["A", 2], ["B", 1], ["É", 1]])),
        ("SELECT n FROM t GROUP BY 1 HAVING n = 'b'", json!([["B"]])),
        ("SELECT DISTINCT r FROM t", json!([["x"], ["y"]])),
        ("SELECT count(DISTINCT n), count(DISTINCT m) FROM t", json!([[3, 2]])),
        ("SELECT count(*) FROM t x JOIN t y USING (n)", json!([[6]])),
        ("SELECT count(*) FROM t x JOIN t y ON x.n = y.b", json!([[5]])),
        ("SELECT count(*) FROM (SELECT n FROM t UNION SELECT b FROM t)", json!([[4]])),
        ("WITH s AS (SELECT n AS name FROM t) SELECT name FROM s WHERE name = 'b'", json!([["B"]])),
        ("SELECT id FROM t WHERE n IN (SELECT b FROM t)", json!([[1], [2], [3]])),
        (
            "SELECT id FROM t x WHERE EXISTS (SELECT 1 FROM t y WHERE x.n = y.b AND y.id = 2)",
            json!([[2]]),
        ),
        ("SELECT count(*) OVER (PARTITION BY n) FROM t ORDER BY id", json!([[2], [1], [2], [1]])),
        ("SELECT min(n), max(n) FROM t WHERE id < 3", json!([["a", "B"]])),
        ("SELECT id FROM t WHERE n > ALL (SELECT b FROM t WHERE id = 1)", json!([[2], [4]])),
    ] {
        assert_eq!(sql.rows(query).await, expected, "{query}");
    }
    sql.refuses("SELECT max(n) OVER () FROM t", "BAD_REQUEST", "lower(t.n)").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_integer_is_compared_with_a_real_exactly() {
    let (mut lab, sql) = lab_with(vec![table(1, "t", &["id", "n", "x"])]).await;
    let wide = 1i64 << 53;
    lab.write(1, 1, Insert, json!([[1, wide, wide as f64], [2, wide + 1, wide as f64]]));
    lab.commit().await;
    for (test, id) in [
        ("n = 9007199254740992.0", 1),
        ("n > x", 2),
        ("n IN (1.5, 9007199254740992.0)", 1),
        ("n IN (SELECT x FROM t)", 1),
        ("x < 9007199254740993 AND id < 1.5", 1),
    ] {
        assert_eq!(
            sql.rows(&format!("SELECT id FROM t WHERE {test}")).await,
            json!([[id]]),
            "{test}"
        );
    }
    assert_eq!(sql.rows("SELECT 2 ^ 3").await, json!([[8.0]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn membership_treats_null_and_zero_as_sqlite_does() {
    let columns = ["id", "g", "k", "r"];
    let (mut lab, sql) = lab_with(vec![table(1, "t", &columns), table(2, "u", &columns)]).await;
    let stock = rusqlite::Connection::open_in_memory().unwrap();
    let t = json!([
        [1, 1, 1, 0.0],
        [2, 1, null, -0.0],
        [3, 2, 3, 1.5],
        [4, 3, null, null],
        [5, 2, 4, -1.5]
    ]);
    let u = json!([[1, 1, 1, -0.0], [2, 1, null, null], [3, 2, 4, 2.5]]);
    for (id, name, rows) in [(1, "t", t), (2, "u", u)] {
        let values = rows.to_string().replace("[[", "(").replace("]]", ")").replace("],[", "),(");
        let create =
            format!("CREATE TABLE {name} (id, g, k, r); INSERT INTO {name} VALUES {values}");
        stock.execute_batch(&create).unwrap();
        lab.write(1, id, Insert, rows);
    }
    lab.commit().await;
    let subqueries = ["", "WHERE k > 0", "WHERE id < 0", "WHERE u.g = t.g", "WHERE u.g > t.g"];
    let shapes = [
        "k IN ROWS",
        "k NOT IN ROWS",
        "7 NOT IN ROWS",
        "k NOT IN ROWS OR id = 1",
        "NOT (k IN ROWS OR id = 3)",
        "(k + 1 IN ROWS) IS NULL",
    ];
    let with_rows = |shape: &'static str| {
        subqueries.map(|filter| shape.replace("ROWS", &format!("(SELECT k FROM u {filter})")))
    };
    let others = [
        "r IN (0.0, 7.0, 8.0, 9.0, 11.0)",
        "k - 1 IN (-0.0, 7.0, 8.0, 9.0, 11.0)",
        "CASE r WHEN 0.0 THEN true WHEN 7.0 THEN true ELSE false END",
        "r IN (SELECT r FROM u)",
        "EXISTS (SELECT 1 FROM u WHERE u.r = t.r)",
        "r >= 0 AND r BETWEEN 0 AND 1",
        "k NOT IN (SELECT max(k) FROM u)",
        "k NOT IN (SELECT k FROM t ORDER BY id LIMIT 1)",
    ];
    for test in shapes.into_iter().flat_map(with_rows).chain(others.map(String::from)) {
        let query = format!("SELECT id FROM t WHERE {test} ORDER BY id");
        let mut expected = stock.prepare(&query).unwrap();
        let expected = expected.query_map([], |row| Ok([row.get::<_, i64>(0)?])).unwrap();
        let expected: Vec<_> = expected.map(Result::unwrap).collect();
        assert_eq!(sql.rows(&query).await, json!(expected), "{query}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p6_a_retyped_column_is_compared_as_declared_and_shown_as_written() {
    for version in [4, 5] {
        compare_a_retyped_column_under(ClusterVersion(version)).await;
    }
}

/// From version 5 on, `min` and `max` give the declared type.
async fn compare_a_retyped_column_under(version: ClusterVersion) {
    let converts = version >= ClusterVersion(5);
    let schema = "CREATE TABLE t(id INTEGER PRIMARY KEY, cost TEXT)";
    let mut lab = Lab::migrated_under(version, 2, schema).await;
    // Enough rows for a query to spread.
    for db in 0..30 {
        let row = |id: i64| vec![id.into(), ["007", "90", "1e3", "7"][id as usize % 4].into()];
        lab.insert(db, "t", &(0..8000).map(row).collect::<Vec<_>>());
    }
    let before = json!(lab.commit().await);
    lab.migrate("ALTER TABLE t ALTER COLUMN cost TO cost INTEGER");
    let only_text = json!(lab.commit().await);
    lab.insert(30, "t", &[vec![Value::Integer(0), Value::Integer(90)]]);
    let mixed = json!(lab.commit().await);

    let [sql, _worker] = [0, 1].map(|node| lab.analyst(node, 2, PLENTY, true));
    let (totals, n) = ("SELECT count(*), min(cost), max(cost) FROM t WHERE cost > '8'", 60_000);
    let groups = "SELECT cost, typeof(cost), count(*) FROM t GROUP BY cost ORDER BY cost DESC";
    let shown = |written: &str, n: i64| if converts { json!(n) } else { json!(written) };
    for _ in 0..2 {
        for (query, at, expected) in [
            (totals, &before, json!([[n, "90", "90"]])),
            (totals, &only_text, json!([[2 * n, shown("90", 90), shown("1e3", 1000)]])),
            (totals, &mixed, json!([[2 * n + 1, 90, shown("1e3", 1000)]])),
            (
                groups,
                &only_text,
                json!([["1e3", "text", n], ["90", "text", n], ["007", "text", 2 * n]]),
            ),
            ("SELECT DISTINCT cost FROM t WHERE cost = 7", &mixed, json!([["007"]])),
            ("SELECT count(*) FROM history.t WHERE cost = 7", &before, json!([[n]])),
            ("SELECT count(*) FROM history.t WHERE cost = 7", &mixed, json!([[2 * n]])),
            ("SELECT count(as_integer(cost)) FROM t WHERE cost = 90", &mixed, json!([[1]])),
        ] {
            assert_eq!(sql.rows_at(query, at.clone()).await, expected, "{query} at {at}");
        }
        lab.compact().await;
    }
    let plan = sql.rows(&format!("EXPLAIN {totals}")).await.to_string();
    assert!(plan.contains("numeric_affinity"), "{plan}");
    for (formula, expected) in [("max(cost) OVER ()", 1000), ("greatest(cost, cost)", 7)] {
        let query = format!("SELECT min(x) FROM (SELECT {formula} AS x FROM t)");
        match converts {
            true => assert_eq!(sql.rows(&query).await, json!([[expected]])),
            false => sql.refuses(&query, "BAD_REQUEST", "retyped").await,
        }
    }
    let sum = sql.rows_at("SELECT sum(cost) FROM t", only_text).await;
    assert_eq!(sum, json!([[n * (7 + 90 + 1000 + 7)]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn integers_that_were_retyped_to_reals_are_divided_as_reals() {
    let mut lab = Lab::migrated(1, "CREATE TABLE t(id INTEGER PRIMARY KEY, n INTEGER)").await;
    lab.insert(1, "t", &[vec![Value::Integer(1), Value::Integer(7)]]);
    let before = json!(lab.commit().await);
    lab.migrate("ALTER TABLE t ALTER COLUMN n TO n REAL");
    lab.commit().await;
    let sql = lab.analyst(0, 2, PLENTY, false);
    let query = "SELECT n, n / 2, (n + 2) / 2, sum(n) / 2, max(n) / 2 FROM t GROUP BY n";
    assert_eq!(sql.rows_at(query, before).await, json!([[7, 3, 4, 3, 3]]));
    assert_eq!(sql.rows(query).await, json!([[7, 3.5, 4.5, 3.5, 3.5]]));
}
