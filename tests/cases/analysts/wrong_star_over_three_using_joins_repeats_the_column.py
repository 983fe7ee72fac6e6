"""`SELECT * FROM parts JOIN jobs USING (id) JOIN crews USING (id)` gives `id` twice."""

# H5. Which copies of a shared column `*` leaves out depends on the alphabetical order of the tables'
# names. The control gives them aliases in alphabetical order.

from connectors_kit import CONTROL
from harness import cluster, finish

A, B, C = "abc" if CONTROL else ("parts", "jobs", "crews")
SQL = (
    f"SELECT * FROM (SELECT id, 'p' AS p FROM t) {A} JOIN (SELECT id, 'j' AS j FROM t) {B} "
    f"USING (id) JOIN (SELECT id, 'c' AS c FROM t) {C} USING (id)"
)

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE t(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO t VALUES (1)")
    got = c.lake("field", SQL)
    finish(got == [[1, "p", "j", "c"]], f"PostgreSQL has [[1, 'p', 'j', 'c']], and the lake {got}")
