"""A feed goes on across a replaced column if it asks for all changes but those that it has had."""

# H3. The consumer keeps the old column's value.

from harness import Failure, cluster, finish

JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, note);"
ALL = "SELECT id, note FROM history.jobs h"
FEEDS = [
    f"{ALL} EXCEPT {ALL} WHERE _snapshot <= {{seen}}",
    f"{ALL} WHERE _lsn NOT IN (SELECT _lsn FROM history.jobs WHERE _snapshot <= {{seen}})",
    f"{ALL} WHERE (SELECT count(*) FROM marks WHERE h._snapshot <= seen) = 0",
    f"{ALL} ORDER BY _snapshot, _lsn, _seq OFFSET 1",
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
    wrong = []
    for sql in FEEDS:
        try:
            wrong.append(f"{sql}: {c.lake('field', sql.format(seen=seen))}")
        except Failure as failure:
            assert failure.code == "PAST_RETENTION", failure
    finish(not wrong, "\n".join([*wrong, f"{len(wrong)} feeds went on"]))
