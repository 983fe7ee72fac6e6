"""A user's `INSERT OR REPLACE` of a new row is rejected by an update trigger, in an append-only table.

Promise: docs/sync.md, a REPLACE "runs as one at the server, with the triggers and cascades that it has there".
There it fires no update trigger, and the same statement succeeds in SQL or under a database's token.

journal/bugs/users-replace-was-tried-and-not-judged.md has the cause.

With --control the phone has the database's token.
"""

import sys

from harness import cluster, finish
from sync_kit import Phone, user_token

SCHEMA = """
CREATE TABLE signatures(id TEXT PRIMARY KEY, technician TEXT, job TEXT UNIQUE);
CREATE TRIGGER no_update BEFORE UPDATE ON signatures BEGIN SELECT RAISE(ABORT, 'a signature can not be edited'); END;
CREATE TRIGGER no_delete BEFORE DELETE ON signatures BEGIN SELECT RAISE(ABORT, 'a signature can not be deleted'); END;
PRAGMA sync = 'signatures by technician';
"""

with cluster("--auth", "--lakes", 1) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    ann = Phone(
        c, "acme/schema/1", None if "--control" in sys.argv else user_token(c, "acme", "ann")
    )
    assert ann.sync() is None
    ann.sql("INSERT OR REPLACE INTO signatures VALUES ('s1', 'ann', 'j1')")
    error = ann.sync()
    finish(
        error is None,
        f"sync gave {error}, and the home has {c.rows('acme', 'SELECT * FROM signatures')}",
    )
