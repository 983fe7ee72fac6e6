"""`--only-deleted` brings an entry back without the text that was added to it.

Promise: C5.

With --control no job is deleted.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop, moment

SCHEMA: str = """
CREATE TABLE jobs(id TEXT PRIMARY KEY NOT NULL,title TEXT,hid INT DEFAULT 0);
CREATE TABLE notes(id TEXT PRIMARY KEY NOT NULL,title TEXT);
CREATE TABLE tags(job TEXT,tag TEXT,PRIMARY KEY(job,tag));
CREATE VIRTUAL TABLE search USING fts5(kind UNINDEXED,id UNINDEXED,title,body);
CREATE TRIGGER jobs_i AFTER INSERT ON jobs  BEGIN INSERT INTO search(kind,id,title)
  VALUES('jobs',new.id,new.title); END;
CREATE TRIGGER jobs_d AFTER DELETE ON jobs BEGIN DELETE FROM search WHERE kind='jobs' AND
  id=old.id; END;
CREATE TRIGGER jobs_u AFTER UPDATE OF title ON jobs BEGIN UPDATE search SET title=new.title
  WHERE kind='jobs' AND id=new.id; END;"""

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write(
        "acme",
        "INSERT INTO jobs(id,title) VALUES('a','Pump'),('b','Valve'),('c','Paint')",
        "INSERT INTO notes VALUES('n','Note')",
    )
    shop.write("acme", "UPDATE search SET body='scanned '||id")
    before: str = moment()
    if not IS_CONTROL:
        shop.write("acme", "DELETE FROM jobs WHERE id='b'")
    done = c.cli("db", "restore", "acme", before, "--only-deleted")
    rows: Rows = c.rows("acme", "SELECT count(body) FROM search")
finish(rows == [[3]], f"expected [[3]], got {rows}: {(done.stdout + done.stderr)!r}")
