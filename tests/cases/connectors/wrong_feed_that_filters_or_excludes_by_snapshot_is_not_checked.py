"""A feed goes on across a replaced column if its bound is in a `FILTER`, a sum or an exclusion."""

# H3. The consumer keeps the old column's value. Reports that look alike must still be answered.

from harness import Failure, cluster, finish

JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, note);"
ALL = "SELECT note FROM history.jobs h"
HAD = "FROM history.jobs WHERE _snapshot <= {seen}"
LATER = "SELECT 1 FROM history.jobs l WHERE l.id = h.id AND l._lsn > h._lsn"
REFUSED = [
    "SELECT max(note) FILTER (WHERE _snapshot > {seen}) FROM history.jobs",
    f"{ALL} WHERE _snapshot >= (SELECT max(_snapshot) + 1 {HAD})",
    f"{ALL} WHERE (SELECT max(_snapshot) {HAD}) + 1 <= _snapshot",
    f"{ALL} EXCEPT SELECT note {HAD}",
    f"{ALL} WHERE NOT EXISTS (SELECT 1 {HAD} AND _lsn = h._lsn)",
]
ANSWERED = [
    "SELECT max(note) FILTER (WHERE _snapshot <= {seen}) FROM history.jobs",
    "SELECT count(note) FILTER (WHERE _time > now() - interval '1 day') FROM history.jobs",
    f"{ALL} WHERE _snapshot >= (SELECT max(_snapshot) FROM history.jobs)",
    f"{ALL} WHERE id = 2 AND _time >= (SELECT max(_time) - interval '1 day' FROM history.jobs)",
    f"{ALL} WHERE id = 2 AND NOT EXISTS ({LATER})",
    f"{ALL} WHERE _snapshot <= {{seen}} AND NOT EXISTS ({LATER} AND l._snapshot <= {{seen}})",
    f"SELECT note FROM jobs EXCEPT SELECT note {HAD}",
    f"{ALL} ORDER BY _snapshot, _lsn, _seq LIMIT 1 OFFSET 1",
]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, JOBS)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'old')")
    c.lake("field", "SELECT 1")
    seen = c.manage("POST", "lake/query", {"app": "field", "sql": "SELECT 1"})["snapshot"]
    c.publish("field", 2, "ALTER TABLE jobs DROP COLUMN note; ALTER TABLE jobs ADD COLUMN note;")
    c.rows("acme", "INSERT INTO jobs VALUES (2, 'new')")
    wrong = []
    for sql in REFUSED + ANSWERED:
        try:
            got: object = len(c.lake("field", sql.format(seen=seen)))
        except Failure as failure:
            got = failure.code
        wrong += [f"{sql}: {got}"] * (got != ("PAST_RETENTION" if sql in REFUSED else 1))
    finish(not wrong, "\n".join(wrong) or "just the lower bounds are refused")
