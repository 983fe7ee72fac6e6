"""`--table` leaves behind a full-text index that triggers keep, unless it has `content=`, so searches miss restored rows.

This is the usual index for text ids, as Prisma's. The restore succeeds and says nothing of it. An index with
`content='', contentless_delete=1` is left behind too, and is not refused as other contentless ones are.

Promise: C5, and docs/support.md: `--table` puts back "that table alone, with its full-text indexes".

Cause: `has_rows_of` in crates/transfer/src/restore.rs and all of search.rs know an index only by `is_over`, its
`content` option. The undo's indexes.rs goes by triggers.

With --control the whole database is restored. A refusal passes.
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
    done = c.cli("db", "restore", "acme", before, *([] if IS_CONTROL else ["--table", "jobs"]))
    assert done.returncode == 0 or "CONFLICT" in done.stderr, done.stderr
    jobs: Rows = c.rows("acme", "SELECT id, title FROM jobs ORDER BY 1, 2")
    found: Rows = c.rows("acme", "SELECT id, title FROM search ORDER BY 1, 2")
finish(jobs == found, f"the jobs are {jobs}, and their index has {found}")
