"""A narrow restore leaves an index out of step, if triggers keep it and it has no `content` table.

Promise: C5. Each kind of index is restored in each narrow way, and must then list the rows that are there.
A refusal passes if it names a follower and changes nothing. The tables that it names can then go back together.
"""

import re

from harness import Rows, cluster, finish
from rollouts_kit import Shop, moment

TABLES: str = """CREATE TABLE tags(id INTEGER PRIMARY KEY, job TEXT, title TEXT);
CREATE TABLE jobs(id TEXT PRIMARY KEY NOT NULL, title TEXT, x);
CREATE TABLE sites(id TEXT PRIMARY KEY, title TEXT) WITHOUT ROWID;
CREATE VIRTUAL TABLE shared USING fts5(id UNINDEXED, title);
CREATE VIRTUAL TABLE tagged USING fts4(id, tags);
CREATE VIRTUAL TABLE numbered USING fts5(title);
CREATE VIRTUAL TABLE bare USING fts5(title, content='', contentless_delete=1);
CREATE VIRTUAL TABLE places USING rtree_i32(id, low, high);
CREATE TRIGGER added AFTER INSERT ON jobs WHEN new.x > 0 BEGIN
  INSERT INTO shared VALUES (new.id, new."title");
  INSERT INTO tagged(id, tags) VALUES (new.id, NULL);
  INSERT INTO numbered(rowid, title) VALUES (new.rowid, new.title);
  INSERT INTO bare(rowid, title) VALUES (new.rowid, new.title);
  INSERT INTO places VALUES (new.rowid, new.x, new.x); END;
CREATE TRIGGER removed AFTER DELETE ON jobs WHEN old.x > 0 BEGIN
  DELETE FROM shared WHERE id = old.id; DELETE FROM tagged WHERE id = old.id;
  DELETE FROM numbered WHERE rowid = old.rowid; DELETE FROM bare WHERE rowid = old.rowid;
  DELETE FROM places WHERE id = old.rowid; END;
CREATE TRIGGER opened AFTER INSERT ON sites BEGIN INSERT INTO shared VALUES (new.id, new.title); END;
CREATE TRIGGER closed AFTER DELETE ON sites BEGIN DELETE FROM shared WHERE id = old.id; END;
CREATE TRIGGER marked AFTER INSERT ON tags BEGIN
  UPDATE tagged SET tags = new.title WHERE id = new.job; END;"""
JOBS: str = "FROM jobs WHERE x > 0"
PAIRS: dict[str, str] = {
    "id, title FROM shared": f"id, title {JOBS} UNION ALL SELECT * FROM sites",
    "id FROM tagged": f"id {JOBS}",
    "rowid, title FROM numbered('job')": f"rowid, title {JOBS}",
    "rowid FROM bare('valve')": f"rowid {JOBS} AND id = 'b'",
    "id, low FROM places": f"rowid, x {JOBS}",
    "id, tags FROM tagged WHERE tags NOTNULL": "job, title FROM tags",
}
WAYS: dict[str, list[str]] = {
    "table": ["--table", "jobs"],
    "deleted": ["--only-deleted"],
    "both": ["--table", "jobs", "--only-deleted"],
}

with cluster() as c:
    shop = Shop(c, TABLES, *WAYS)
    wrong: list[tuple[str, str, Rows, Rows]] = []
    for db, options in WAYS.items():
        shop.write(
            db,
            "INSERT INTO jobs VALUES ('a', 'pump job', 1), ('b', 'valve job', 2),"
            " ('c', 'draft job', 0), ('d', 'paint job', 4)",
            "INSERT INTO tags VALUES (1, 'd', 'urgent')",
        )
        before = moment()
        shop.write(db, "DELETE FROM jobs WHERE id > 'a'", "DELETE FROM tags")
        # It takes the valve's rowid.
        shop.write(db, "INSERT INTO jobs VALUES ('e', 'roof job', 5)")
        shop.write(db, "INSERT INTO sites VALUES ('s', 'mill')")
        done = c.cli("db", "restore", db, before, *options)
        if done.returncode != 0:
            assert "--accept follows:bare" in done.stderr, done.stderr
            assert c.rows(db, "SELECT id FROM jobs ORDER BY 1") == [["a"], ["e"]]
            named = [*re.findall(r"--table (\w+)", done.stderr), "sites", "tags"]
            c.cli(
                "db", "restore", db, before, *(f"--table={it}" for it in named)
            ).check_returncode()
        for index, source in PAIRS.items():
            has, wanted = (c.rows(db, f"SELECT {it} ORDER BY 1") for it in (index, source))
            if has != wanted:
                wrong.append((db, index, has, wanted))
finish(not wrong, f"these indexes differ from their rows: {wrong}")
