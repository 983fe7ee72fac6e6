"""A feed goes on across a replaced column if it sends just what a pager or a report sends."""

# H3. Each answer is right by itself. Only a consumer that adds it to an earlier one keeps the old values.

from harness import Failure, cluster, finish, now

FEEDS = [
    "SELECT id, cost FROM history.jobs ORDER BY _snapshot, _lsn, _seq LIMIT 100 OFFSET 1",
    "SELECT sum(cost) FILTER (WHERE _time > '{seen}') FROM history.jobs",
]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost INT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 10)")
    seen = now()
    c.publish("field", 2, "ALTER TABLE jobs DROP COLUMN cost; ALTER TABLE jobs ADD cost INT;")
    c.rows("acme", "INSERT INTO jobs VALUES (2, 20)")
    wrong = []
    for sql in FEEDS:
        try:
            wrong.append(f"{sql}: {c.lake('field', sql.format(seen=seen))}")
        except Failure as failure:
            assert failure.code == "PAST_RETENTION", failure
    finish(not wrong, "\n".join([*wrong, f"{len(wrong)} feeds went on"]))
