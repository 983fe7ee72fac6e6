"""A consumer that replays `SELECT *` goes on across a new column, and lacks its default in older rows."""

# H3. A column with no default gives older rows nothing, and so makes no changes.

from harness import cluster, finish

FEED = "SELECT _op, id, {} FROM history.jobs WHERE _snapshot > {} ORDER BY _db_id, _lsn, _seq"
RELEASES = {
    "a": [["insert", 2, None]],
    "b DEFAULT 'open'": [["update", 1, "open"], ["update", 2, "open"], ["insert", 3, "open"]],
    "c AS (id + 1)": [["update", 1, 2], ["update", 2, 3], ["update", 3, 4], ["insert", 4, 5]],
    "d": [["insert", 5, None]],
}

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    wrong = []
    for version, (column, expected) in enumerate(RELEASES.items(), 2):
        c.lake("field", "SELECT 1")
        since = c.manage("POST", "lake/query", {"app": "field", "sql": "SELECT 1"})["snapshot"]
        c.publish("field", version, f"ALTER TABLE jobs ADD COLUMN {column};")
        c.rows("acme", f"INSERT INTO jobs(id) VALUES ({version})")
        got = [row[:3] for row in c.lake("field", FEED.format(f"{column[0]} AS new, *", since))]
        wrong += [f"{column}: expected {expected}, got {got}"] * (got != expected)
    finish(not wrong, "\n".join(wrong) or "older rows get an update for each value")
