"""`--only-deleted` brings back the old search entry of every row that was edited since, beside its new one.

The update trigger deletes and inserts the entry, which gets another rowid. The restore takes the old one for a
deleted row. Searches then give the job twice, and find it by text that was removed.

Promise: C5: "a narrow restore that would not be exact is refused or counts the rows that it leaves out".

Cause: `plan_deleted` in crates/transfer/src/restore.rs pairs a full-text table's documents by rowid, even when
triggers derive them from another table.

With --control no job is edited.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop, moment

SCHEMA: str = """CREATE TABLE jobs(id TEXT PRIMARY KEY NOT NULL, title TEXT);
CREATE VIRTUAL TABLE search USING fts5(id UNINDEXED, title);
CREATE TRIGGER added AFTER INSERT ON jobs BEGIN INSERT INTO search VALUES (new.id, new.title); END;
CREATE TRIGGER removed AFTER DELETE ON jobs BEGIN DELETE FROM search WHERE id = old.id; END;
CREATE TRIGGER changed AFTER UPDATE ON jobs BEGIN
DELETE FROM search WHERE id = old.id; INSERT INTO search VALUES (new.id, new.title); END;"""

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO jobs VALUES ('a', 'Pump'), ('b', 'Valve'), ('c', 'Paint')")
    before = moment()
    shop.write("acme", "DELETE FROM jobs WHERE id = 'b'")
    if not IS_CONTROL:
        shop.write("acme", "UPDATE jobs SET title = 'Boiler' WHERE id = 'a'")
    done = c.cli("db", "restore", "acme", before, "--only-deleted")
    assert done.returncode == 0, done.stderr
    jobs: Rows = c.rows("acme", "SELECT id, title FROM jobs ORDER BY 1, 2")
    found: Rows = c.rows("acme", "SELECT id, title FROM search ORDER BY 1, 2")
finish(jobs == found, f"the jobs are {jobs}, and their index has {found}")
