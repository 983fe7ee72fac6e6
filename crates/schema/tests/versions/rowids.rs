//! An upgrade moves the rowids that a statement gathers out of memory once they are many.

use crate::fleet::{Fleet, rows};
use tidewater_stock::Stock;

#[test]
fn statements_meet_as_many_rows_in_the_same_order_as_in_sqlite() {
    let first = "CREATE TABLE t(id INTEGER PRIMARY KEY, a, b, c); CREATE TABLE seen(what, id);
        CREATE INDEX by_a ON t(a); CREATE INDEX by_b ON t(b); CREATE INDEX by_c ON t(c);
        CREATE TRIGGER gone AFTER DELETE ON t BEGIN INSERT INTO seen VALUES ('gone', OLD.id); END";
    let fill = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 150000),
        ids(id) AS (SELECT iif(i % 9, i - 70000, i * 1000003) FROM n
            UNION ALL VALUES (9223372036854775807), (-9223372036854775807 - 1))
        INSERT INTO t SELECT id, id % 2, id % 3, id % 5 FROM ids";
    let second = "INSERT INTO seen SELECT k, id FROM (SELECT 1 k UNION ALL SELECT 2) CROSS JOIN t
            WHERE a = k - 1 OR b = k - 1 OR c = k;
        DELETE FROM t WHERE c = 4 AND b = 1;
        DELETE FROM t WHERE b IN (2, 1, 0, -2) OR c = 3";
    let (mut fleet, stock) = (Fleet::new(first), Stock::new(first));
    fleet.sql(1, fill);
    fleet.publish(second);
    stock.run(&format!("{fill}; {second}")).unwrap();
    for sql in ["SELECT * FROM seen", "SELECT id FROM t ORDER BY id"] {
        assert!(fleet.try_sql(2, sql) == rows(&stock, sql), "{sql}");
    }
}
