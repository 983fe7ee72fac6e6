"""A condition on the items of `unnest` is refused as a lower bound, if the query selects `_time`."""

# It is one only if the array is made from `_snapshot`, `_time` or `_lsn`.

from harness import Failure, cluster, finish

JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, tags TEXT);"
ITEMS = "SELECT item, _time FROM (SELECT _time, _lsn, unnest({}) AS item FROM history.jobs) h"
EXPECTED = {
    ITEMS.format("string_to_array(tags, ',')") + " WHERE item = 'b'": ["b"],
    ITEMS.format("string_to_array(tags, ',')") + " WHERE _lsn > 1": "PAST_RETENTION",
    ITEMS.format("ARRAY[_lsn]") + " WHERE item > 1": "PAST_RETENTION",
}

with cluster("--lakes", 1) as c:
    c.publish("field", 1, JOBS)
    c.create("acme", "field")
    c.publish("field", 2, "DROP TABLE jobs;" + JOBS)
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'a,b')")
    wrong = []
    for sql, expected in EXPECTED.items():
        try:
            got: object = [row[0] for row in c.lake("field", sql)]
        except Failure as failure:
            got = failure.code
        wrong += [f"{sql}: expected {expected}, got {got}"] * (got != expected)
    finish(not wrong, "\n".join(wrong) or "only the bounds are refused")
