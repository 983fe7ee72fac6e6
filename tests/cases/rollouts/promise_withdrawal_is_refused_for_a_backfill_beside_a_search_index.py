"""A withdrawal needs no option for a backfill, although clients' inserts have filled the release's search index."""

from harness import cluster, finish

RELEASE = """ALTER TABLE jobs ADD COLUMN size INT; UPDATE jobs SET size = length(title);
CREATE VIRTUAL TABLE s USING fts5(title, content=jobs, content_rowid=id);
CREATE TRIGGER added AFTER INSERT ON jobs BEGIN INSERT INTO s(rowid, title) VALUES (new.id, new.title); END"""

with cluster() as c:
    c.publish(
        "field",
        1,
        "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT); INSERT INTO jobs VALUES (1, 'a')",
    )
    c.create("acme", "field")
    c.publish("field", 2, RELEASE)
    c.rows("acme/schema/2", "SELECT * FROM jobs")
    c.rows("acme/schema/1", "INSERT INTO jobs VALUES (2, 'b')")
    c.rows("acme/schema/2", "INSERT INTO jobs(id, title) VALUES (3, 'c')")
    done = c.cli("schema", "rollout", "field", "--withdraw")
    finish(not done.returncode, done.stderr.strip() or "it was withdrawn")
