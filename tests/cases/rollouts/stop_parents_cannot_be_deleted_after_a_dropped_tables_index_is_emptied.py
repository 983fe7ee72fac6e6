"""After a release drops a searched table and empties its index, the newest version can't delete a parent.

The index can't be dropped while version 1 is live, so the release empties it. Each delete of a job that had a note then
fires the dropped table's trigger, whose FTS5 'delete' fails: UNAVAILABLE, "database disk image is malformed", for a
NOT NULL key with no action, and SQLITE_CORRUPT with --cascade.

Promise: docs/schema-changes.md, "What older clients keep": a dropped table's key never refuses other clients' deletes.

Cause: newer clients were given a dropped table's triggers, and one with no RAISE was taken for one that can't fail.

Refusing the release passes too. With --control the release leaves the index full.
"""

import sys

from harness import Failure, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

ACTION = "ON DELETE CASCADE" if "--cascade" in sys.argv else ""
SCHEMA = f"""CREATE TABLE jobs(id INTEGER PRIMARY KEY);
CREATE TABLE notes(id INTEGER PRIMARY KEY, job INTEGER NOT NULL REFERENCES jobs {ACTION}, body TEXT);
CREATE VIRTUAL TABLE search USING fts5(body, content = '');
CREATE TRIGGER added AFTER INSERT ON notes BEGIN
  INSERT INTO search(rowid, body) VALUES (new.id, new.body); END;
CREATE TRIGGER removed AFTER DELETE ON notes BEGIN
  INSERT INTO search(search, rowid, body) VALUES ('delete', old.id, old.body); END;"""
EMPTY = "" if IS_CONTROL else "INSERT INTO search(search) VALUES ('delete-all');"

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1)", "INSERT INTO notes VALUES (1, 1, 'pump')")
    shop.publish_or_pass(f"DROP TABLE notes; {EMPTY}")
    assert shop.upgrades("acme")
    try:
        c.rows("acme/schema/2", "DELETE FROM jobs", patience=5)
    except Failure as failure:
        finish(False, f"version 2's delete of a job got {failure}")
finish(True, "the job was deleted")
