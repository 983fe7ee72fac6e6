"""A bound from a join, a table or an alias goes on across a replaced column, and no change says so."""

# H3. A query that doesn't read that column, or has no such bound, must still be answered.

from harness import Failure, cluster, finish

SCHEMA = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, note); CREATE TABLE marks(seen INTEGER);"
COMPUTED = [
    "history.jobs JOIN marks ON _snapshot > seen",
    "history.jobs h, marks m WHERE m.seen + 1 <= h._snapshot",
    "history.jobs WHERE _snapshot > 0 AND _snapshot > (SELECT max(seen) FROM marks)",
    "history.jobs WHERE _snapshot BETWEEN (SELECT seen + 1 FROM marks) AND 1e9",
    "(SELECT *, _snapshot AS s FROM history.jobs) h WHERE s > ALL (SELECT seen FROM marks)",
    "history.jobs h JOIN (SELECT seen AS _snapshot FROM marks) m ON h._snapshot > m._snapshot",
]
OTHERS = [
    "history.jobs WHERE id = 2",
    "history.jobs WHERE _snapshot <= (SELECT seen FROM marks)",
    "history.jobs WHERE _snapshot = (SELECT max(_snapshot) FROM history.jobs)",
    "history.jobs, (SELECT max(_snapshot) AS last FROM history.jobs) m WHERE _snapshot >= last",
]

with cluster("--lakes", 1) as c:

    def snapshot() -> int:
        c.lake("field", "SELECT 1")
        return c.manage("POST", "lake/query", {"app": "field", "sql": "SELECT 1"})["snapshot"]

    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'old')")
    c.rows("acme", f"INSERT INTO marks VALUES ({snapshot()})")
    c.publish("field", 2, "ALTER TABLE jobs DROP COLUMN note; ALTER TABLE jobs ADD COLUMN note;")
    c.rows("acme", "SELECT note FROM jobs")
    recent = f"{COMPUTED[0]} WHERE _snapshot > {snapshot()}"
    c.rows("acme", "INSERT INTO jobs VALUES (2, 'new')")
    expected: dict[str, object] = {f"SELECT note FROM {it}": "PAST_RETENTION" for it in COMPUTED}
    expected |= {f"SELECT id FROM {it}": 1 for it in COMPUTED}
    expected |= {f"SELECT note FROM {it}": 1 for it in [*OTHERS, recent]}
    wrong = []
    for sql, outcome in expected.items():
        try:
            got: object = len(c.lake("field", sql))
        except Failure as failure:
            got = failure.code
        wrong += [f"{sql}: expected {outcome}, got {got}"] * (got != outcome)
    finish(not wrong, "\n".join(wrong) or "only the unchecked bounds are refused")
