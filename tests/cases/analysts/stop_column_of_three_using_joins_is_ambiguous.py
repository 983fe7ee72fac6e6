"""A column that USING shares among three tables is refused as ambiguous, and so is a fourth such join."""

# H5. PostgreSQL and SQLite answer both. The control has two tables in one, and three in the other.

from connectors_kit import CONTROL
from harness import Failure, cluster, finish

MORE = "" if CONTROL else "JOIN jobs z USING (_db)"
QUERIES = {
    f"SELECT _db FROM jobs a JOIN jobs b USING (_db) {MORE}": [["acme"]],
    f"SELECT count(*) FROM jobs a JOIN jobs b USING (_db) JOIN jobs c USING (_db) {MORE}": [[1]],
}

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    got: list[object] = []
    for sql in QUERIES:
        try:
            got.append(c.lake("field", sql))
        except Failure as failure:
            got.append(str(failure))
    finish(got == list(QUERIES.values()), f"expected {list(QUERIES.values())}, got {got}")
