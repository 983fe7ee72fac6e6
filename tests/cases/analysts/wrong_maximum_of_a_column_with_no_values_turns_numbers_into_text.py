"""`coalesce(max(c), 0)` is the text '0' while `c` has held no value and has no declared type."""

# H5.

from harness import cluster, finish

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, agreed);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, NULL)")
    got = c.lake("field", "SELECT coalesce(max(agreed), 0) FROM jobs")
    finish(got == [[0]], f"expected the number 0, got {got}")
