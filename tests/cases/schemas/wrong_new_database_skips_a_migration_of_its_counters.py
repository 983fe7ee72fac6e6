"""A new database skips a migration that uses `sqlite_sequence`, if its rows came by chance."""

# V3. The migration finds nothing to do in an image that drew no row, and was taken to be idle in
# every database. Half of the images draw none, so twenty apps all but surely have one.

from harness import cluster, finish

FIRST = """
CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT);
CREATE TABLE marks(seq);
CREATE VIEW counters AS SELECT seq FROM sqlite_sequence WHERE seq > 0;
INSERT INTO jobs SELECT 1 WHERE random() > 0;
"""
# Each migration, and the rows that it leaves: one for each job.
SECOND = [
    ("UPDATE sqlite_sequence SET seq = 1000 WHERE seq > 0", "counters WHERE seq = 1000"),
    ("INSERT INTO marks SELECT seq FROM counters", "marks"),
]

with cluster("--lakes", 1) as c:
    skipped = set()
    for number, (migration, left) in enumerate(SECOND * 10):
        app = f"app-{number}"
        c.publish(app, 1, FIRST)
        c.publish(app, 2, migration)
        for db in (f"{app}-{n}" for n in range(4)):
            c.create(db, app)
            if c.rows(db, f"SELECT 1 FROM {left}") != c.rows(db, "SELECT 1 FROM jobs"):
                skipped.add(migration)
    finish(not skipped, f"expected no migration to be skipped, got {sorted(skipped)}")
