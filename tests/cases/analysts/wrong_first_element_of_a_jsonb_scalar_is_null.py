"""`'3'::jsonb -> 0` is NULL."""

# H5. PostgreSQL takes a jsonb scalar for an array of one, but not a json scalar.

from harness import cluster, finish

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    got = c.lake("field", "SELECT '3'::jsonb ->> 0, '3'::json ->> 0")
    finish(got == [["3", None]], f"the scalar gave {got}")
