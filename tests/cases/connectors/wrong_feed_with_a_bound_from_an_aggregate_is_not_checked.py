"""A feed goes on across a replaced column if its bound is the `min` or `max` of other rows' positions."""

# H3. The consumer keeps the old column's value. Comparing each row with its own relatives is no bound.

from harness import Failure, cluster, finish

JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, note);"
FIRST = "(SELECT min(_snapshot) FROM history.jobs)"
REFUSED = [
    f"_snapshot > coalesce((SELECT seen FROM marks), {FIRST})",
    f"greatest({{seen}}, {FIRST}) < _snapshot",
    "_snapshot > (SELECT max(_snapshot) FROM history.jobs WHERE _snapshot <= {seen})",
    "_time > (SELECT max(_time) FROM marks)",
]
ANSWERED = [
    "_lsn > (SELECT min(_lsn) FROM history.jobs WHERE id = h.id)",
    "_lsn = (SELECT max(_lsn) FROM history.jobs WHERE id = 2)",
    "id = 2 AND _op = 'insert' AND _lsn < (SELECT max(_lsn) FROM history.jobs)",
]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, JOBS + "CREATE TABLE marks(seen INT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'old')")
    c.lake("field", "SELECT 1")
    seen = c.manage("POST", "lake/query", {"app": "field", "sql": "SELECT 1"})["snapshot"]
    c.rows("acme", f"INSERT INTO marks VALUES ({seen})")
    c.publish("field", 2, "ALTER TABLE jobs DROP COLUMN note; ALTER TABLE jobs ADD COLUMN note;")
    c.rows("acme", "INSERT INTO jobs VALUES (2, 'new')")
    c.rows("acme", "UPDATE jobs SET note = 'newer' WHERE id = 2")
    wrong = []
    for condition in REFUSED + ANSWERED:
        sql = f"SELECT note FROM history.jobs h WHERE {condition.format(seen=seen)}"
        try:
            got: object = len(c.lake("field", sql))
        except Failure as failure:
            got = failure.code
        wrong += [f"{sql}: {got}"] * (got != ("PAST_RETENTION" if condition in REFUSED else 1))
    finish(not wrong, "\n".join(wrong) or "just the lower bounds are refused")
