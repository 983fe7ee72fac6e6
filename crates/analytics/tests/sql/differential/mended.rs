//! One query for each way in which DataFusion has given a wrong answer.

use super::grammar::Query;
use super::{database, difference, rows};
use crate::PLENTY;
use crate::lab::Lab;

pub const TABLE: &str =
    "CREATE TABLE t(id INTEGER PRIMARY KEY, a INTEGER, b INTEGER, s TEXT, r REAL)";
pub const ROWS: &str = "INSERT INTO t VALUES (1, NULL, 1, NULL, 0.0), (2, 1, NULL, 'a', -1.5), \
    (3, 1, 2, 'b', 0.5), (4, NULL, NULL, 'a', NULL), (5, 2, 2, NULL, 2.5), (6, 3, 1, '7', 0.5)";

/// Each guard, by its place in `src`, with queries that need it.
pub const GUARDED: &[(&str, &[&str])] = &[
    // A condition without columns was moved beneath totals.
    (
        "optimizer/filters.rs: conditions without columns stay above totals",
        &[
            "SELECT min(r) FROM t HAVING count(s) NOT IN (1, NULL)",
            "SELECT * FROM (SELECT count(*) FROM t) WHERE 1 NOT IN (2, NULL)",
        ],
    ),
    // `1 = a AND a = 1` was a contradiction.
    (
        "optimizer/filters.rs: constants go last",
        &[
            "SELECT id, (SELECT count(*) FROM (SELECT 1 AS c FROM t y WHERE y.a = t.a) WHERE c = t.a) FROM t",
        ],
    ),
    // Lists were merged as sets, or their items taken for constants.
    (
        "optimizer/lists.rs",
        &[
            "SELECT id FROM t WHERE id NOT IN (0, b) OR id NOT IN (1, a)",
            "SELECT id FROM t WHERE NOT (a IN (1, 5, 6, 7) AND a IN (2, 3, 8, 9))",
            "SELECT id FROM t WHERE NOT ((a = 1 OR a = 5) AND (a = 2 OR a = 3))",
            "SELECT id FROM t WHERE a IN (1, 2, 5, 6) AND a NOT IN (NULL, 3, 8, 9)",
            "SELECT id FROM t WHERE a + 0 IN (0, CASE WHEN 1 IN (-1, b) THEN 3 END)",
        ],
    ),
    // Row values took NULL for a value.
    (
        "sql/rows.rs",
        &["SELECT id, (a, b) = (a, b), (a, b) < (2, 0), (a, b) IN ((1, 2), (3, NULL)) FROM t"],
    ),
    // A sort was skipped.
    (
        "optimizer/forget.rs",
        &[
            "SELECT max(s) OVER (ORDER BY id) FROM t ORDER BY 1 NULLS LAST",
            "SELECT y.c, x.id FROM t x LEFT JOIN (SELECT 1 AS c FROM t WHERE id = 1) y ON x.a > y.c \
             ORDER BY 1 NULLS LAST, 2",
            "SELECT 'x', 1 FROM t UNION ALL SELECT s, a FROM t GROUP BY s, a ORDER BY 2 NULLS LAST, 1 NULLS LAST",
        ],
    ),
    // -0.0 wasn't 0.0.
    (
        "mixed/operands.rs: zero is added to reals",
        &[
            "SELECT r * 0, id FROM t ORDER BY 1 NULLS LAST, 2",
            "SELECT id, nullif(r * 0, 0.0), rank() OVER (ORDER BY r * 0 NULLS LAST) FROM t",
        ],
    ),
    // A join forgot that NULL was to equal NULL.
    (
        "optimizer/distinctness.rs",
        &["SELECT x.id, y.id FROM t x JOIN t y ON x.a IS NOT DISTINCT FROM y.b CROSS JOIN t z"],
    ),
    // A join lost a key that took columns of two tables.
    (
        "optimizer/reordering.rs",
        &[
            "SELECT count(*) FROM t x JOIN (t y CROSS JOIN t z) ON x.a = y.a + z.b",
            "SELECT count(*) FROM t x, t y, t z WHERE x.a = y.a + z.b",
            "SELECT count(*) FROM t y, t z WHERE (SELECT max(a) FROM t) = y.a + z.b",
        ],
    ),
    // A filter read the wrong column.
    (
        "optimizer/mod.rs: projections are pushed down once",
        &["SELECT coalesce(x.s, 'c'), y.a, z.b FROM t x RIGHT JOIN t y ON x.s = y.s \
             FULL JOIN t z ON x.b = z.b WHERE y.b IS DISTINCT FROM y.a"],
    ),
    // Totals were taken from the wrong query.
    (
        "optimizer/mod.rs: totals are not taken from statistics",
        &[
            "SELECT sum(n) FROM (SELECT count(x.b) AS n FROM t x JOIN t y USING (id) WHERE y.s NOT LIKE '%')",
        ],
    ),
    // One key was believed to decide the others.
    (
        "optimizer/uniqueness.rs",
        &[
            "SELECT count(*) FROM (SELECT g.a, t.b FROM (SELECT a FROM t GROUP BY a) g, t GROUP BY 1, 2) \
             GROUP BY a, b",
            "SELECT a, count(*) FROM (SELECT g.a, t.b FROM (SELECT a FROM t GROUP BY a) g, t GROUP BY 1, 2) \
             GROUP BY a",
            "SELECT g.a, t.b FROM (SELECT a FROM t GROUP BY a) g, t GROUP BY 1, 2 \
             ORDER BY 1 NULLS LAST, 2 DESC NULLS LAST",
        ],
    ),
    // Subqueries.
    (
        "subqueries/",
        &[
            "SELECT id, (SELECT max(b) FROM t y WHERE y.a = t.a HAVING count(*) < 1) FROM t",
            "SELECT id FROM t WHERE id >= (SELECT min(id) FROM t y WHERE y.id = t.id HAVING count(*) < 1)",
            "SELECT id, a IN (SELECT b FROM t), a NOT IN (SELECT b FROM t y WHERE y.id > t.id) FROM t",
            "SELECT id, (SELECT count(*) FROM t y WHERE y.r < t.r) FROM t",
            "SELECT id, (SELECT s FROM t y WHERE y.b = t.b ORDER BY id DESC LIMIT 1) FROM t",
            "SELECT id FROM t WHERE EXISTS (SELECT a FROM t x WHERE x.id < t.id EXCEPT SELECT t.b)",
            "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM t x WHERE x.id IN (SELECT a FROM t y WHERE y.id = t.id))",
        ],
    ),
    // Text was cast to a number.
    ("mixed/conversion.rs", &["SELECT id, s = 7, s > 10, a = '1', coalesce(a, 0) = '1x' FROM t"]),
];

pub async fn lab_with_rows() -> Lab {
    let (mut lab, stock) = (Lab::migrated(1, TABLE).await, database(&format!("{TABLE}; {ROWS}")));
    for (db, rows) in (0..).zip(rows(&stock, "SELECT * FROM t").chunks(2)) {
        lab.insert(db, "t", rows);
    }
    lab.commit().await;
    lab
}

#[tokio::test(flavor = "multi_thread")]
async fn queries_that_were_wrong_give_the_rows_of_sqlite() {
    let (lab, stock) = (lab_with_rows().await, database(&format!("{TABLE}; {ROWS}")));
    let mut differences = Vec::new();
    for lake in [1, 3].map(|cores| lab.analyst(0, cores, PLENTY, false)) {
        for sql in GUARDED.iter().flat_map(|it| it.1) {
            let query = Query { sql: (*sql).into(), is_ordered: sql.contains("ORDER BY 1") };
            differences.extend(difference(&lake, &stock, &query).await);
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}
