//! Subqueries as keys and as limits, and quoted fractions beside the integers that a query computes.

use crate::lab::table;
use crate::lab_with;
use serde_json::json;
use tidewater_model::changes::Op::Insert;

#[tokio::test(flavor = "multi_thread")]
async fn forms_that_a_home_answers_are_answered_across_databases() {
    let (mut lab, sql) = lab_with(vec![table(1, "t", &["id", "n", "c"])]).await;
    lab.write(1, 1, Insert, json!([[1, 10, 1], [2, 10, 1], [3, 5, 2], [4, 7, 3]]));
    lab.commit().await;
    for (query, expected) in [
        ("SELECT c FROM t GROUP BY c HAVING sum(n) > '19.99'", json!([[1]])),
        ("SELECT c FROM t GROUP BY c HAVING count(*) BETWEEN '0.5' AND '1.5'", json!([[2], [3]])),
        ("SELECT id FROM t WHERE n + 1 IN ('6.0', '8.5')", json!([[3]])),
        ("SELECT id FROM t WHERE '1e1' > n + 2", json!([[3], [4]])),
        (
            "SELECT (SELECT n FROM t WHERE id = 3), n FROM t GROUP BY 1, 2",
            json!([[5, 5], [5, 7], [5, 10]]),
        ),
        (
            "SELECT (SELECT n FROM t u WHERE u.id = t.c) k, sum(n) FROM t GROUP BY 1, n",
            json!([[5, 7], [10, 5], [10, 20]]),
        ),
        ("SELECT id FROM t ORDER BY id DESC LIMIT (SELECT 2)", json!([[4], [3]])),
        (
            "SELECT id FROM t ORDER BY n, id DESC LIMIT (SELECT max(c) FROM t)",
            json!([[3], [4], [2]]),
        ),
        (
            "SELECT id FROM t ORDER BY n, id LIMIT 1 OFFSET (SELECT count(*) FROM t) / 2",
            json!([[1]]),
        ),
        (
            "SELECT id FROM t ORDER BY -id LIMIT (SELECT n FROM t WHERE false) OFFSET 3",
            json!([[1]]),
        ),
        ("SELECT count(*) FROM (SELECT n FROM t LIMIT (SELECT 3)) some_rows", json!([[3]])),
        (
            "SELECT sum(n) FROM (SELECT n FROM generate_series(5, 1, -1) s(n) LIMIT (SELECT 2)) x",
            json!([[9]]),
        ),
        ("SELECT (SELECT id FROM t ORDER BY n, id LIMIT (SELECT 1))", json!([[3]])),
    ] {
        assert_eq!(sql.rows(query).await, expected, "{query}");
    }
    sql.refuses("SELECT id FROM t LIMIT (SELECT -1)", "BAD_REQUEST", "-1").await;
    sql.refuses("SELECT id FROM t LIMIT (SELECT 1.5)", "BAD_REQUEST", "an integer").await;
}
