"""A consumer that replays `SELECT *` goes on across a new column, and lacks its default in older rows."""

# H3. A column with no default gives older rows nothing, and so stops no consumer.

from harness import Failure, cluster, finish

FEED = "SELECT _db_id, * FROM history.jobs WHERE _snapshot > {} ORDER BY _db_id, _lsn, _seq"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    got = []
    for version, column in enumerate(["a", "b DEFAULT 'open'", "c AS (id + 1)", "d"], 2):
        c.rows("acme", f"INSERT INTO jobs(id) VALUES ({version})")
        c.lake("field", "SELECT 1")
        since = c.manage("POST", "lake/query", {"app": "field", "sql": "SELECT 1"})["snapshot"]
        c.publish("field", version, f"ALTER TABLE jobs ADD COLUMN {column};")
        c.rows("acme", f"INSERT INTO jobs(id) VALUES (-{version})")
        try:
            got.append(f"{len(c.lake('field', FEED.format(since)))} change")
        except Failure as failure:
            got.append(failure.code)
    expected = ["1 change", "PAST_RETENTION", "PAST_RETENTION", "1 change"]
    finish(got == expected, f"expected {expected}, got {got}")
