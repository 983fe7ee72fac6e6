"""A dropped table's trigger takes the newest version's rows out of a search index that another table now keeps.

Version 2 moves `notes` to `comments`, drops `notes`, and gives `comments` the triggers that keep `search`. Only
version 2's clients write. One moves a comment to job 1 and deletes job 2. The cascade into the hidden `notes` fires its
dropped trigger, which deletes the live comment's entry. With --contentless, later deletes get SQLITE_CORRUPT too.

Promise: docs/schema-changes.md: the newest version gets what stock SQLite gives, and a dropped key may not refuse it.

Cause: newer clients were given a dropped table's triggers, though another table or the app itself may keep the index by now.

Refusing the release passes too. With --control `notes` has no foreign key.
"""

import sys

from harness import Failure, Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

IS_CONTENTLESS = "--contentless" in sys.argv
KEY = "NOT NULL REFERENCES jobs ON DELETE CASCADE"
OPTIONS = ", content = ''" if IS_CONTENTLESS else ""
REMOVE = (
    "INSERT INTO search(search, rowid, body) VALUES ('delete', old.id, old.body)"
    if IS_CONTENTLESS
    else "DELETE FROM search WHERE rowid = old.id"
)


def triggers(table: str) -> str:
    return f"""CREATE TRIGGER {table}_added AFTER INSERT ON {table} BEGIN
      INSERT INTO search(rowid, body) VALUES (new.id, new.body); END;
    CREATE TRIGGER {table}_removed AFTER DELETE ON {table} BEGIN {REMOVE}; END;"""


SCHEMA = f"""CREATE TABLE jobs(id INTEGER PRIMARY KEY);
CREATE TABLE notes(id INTEGER PRIMARY KEY, job INTEGER {"" if IS_CONTROL else KEY}, body TEXT);
CREATE VIRTUAL TABLE search USING fts5(body{OPTIONS}); {triggers("notes")}"""
RELEASE = f"""CREATE TABLE comments(id INTEGER PRIMARY KEY, job INTEGER {KEY}, body TEXT, author TEXT);
INSERT INTO comments SELECT *, NULL FROM notes;
DROP TABLE notes; {triggers("comments")}"""

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1), (2)")
    shop.write("acme", "INSERT INTO notes VALUES (1, 1, 'pump'), (2, 2, 'valve')")
    shop.publish_or_pass(RELEASE, abandon_writes=["notes"])
    shop.write("acme/schema/2", "UPDATE comments SET job = 1", "DELETE FROM jobs WHERE id = 2")
    found = c.rows("acme/schema/2", "SELECT rowid FROM search('valve')")
    deleted: Rows | str
    try:
        deleted = c.rows("acme/schema/2", "DELETE FROM jobs", patience=3)
    except Failure as failure:
        deleted = str(failure)
finish(
    (found, deleted) == ([[2]], []),
    f"a search for comment 2 finds {found}, and a delete gets {deleted}",
)
