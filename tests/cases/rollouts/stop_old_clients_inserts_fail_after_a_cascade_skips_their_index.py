"""After a searched table is dropped, a newer client's cascade leaves ghosts in its index, and old clients can't insert.

Version 2 drops `notes`, whose triggers keep an FTS5 table. That one can't be dropped while version 1 is live. A
version 2 client deletes a job, and the cascade deletes its note without firing the note's trigger. Version 1 then
finds the deleted note in searches. Its next note gets the same id, so that insert and each later one fail in the
trigger. Withdrawing version 2 doesn't end this: all clients' inserts then fail.

Promise: V1, "old versions work until they are retired", and V7: older clients keep "a dropped table's indexes,
triggers and foreign keys". The manual lets other clients skip only a trigger that is dropped "together with all the
tables and columns that it writes".

Cause: `keep_actions` in crates/schema/src/publish/former_keys.rs keeps the cascade for every client, but
crates/schema/src/lens/former_rules.rs gives the table's triggers only to older ones.

Refusing the release passes too. With --control a version 1 client deletes the job.
"""

from harness import Failure, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY);
CREATE TABLE notes(id INTEGER PRIMARY KEY, job INTEGER REFERENCES jobs ON DELETE CASCADE, body TEXT);
CREATE VIRTUAL TABLE search USING fts5(body);
CREATE TRIGGER added AFTER INSERT ON notes BEGIN
  INSERT INTO search(rowid, body) VALUES (new.id, new.body); END;
CREATE TRIGGER removed AFTER DELETE ON notes BEGIN DELETE FROM search WHERE rowid = old.id; END;"""

with cluster() as c:

    def add_note(path: str) -> str:
        try:
            c.rows(path, "INSERT INTO notes(job, body) VALUES (1, 'paint')")
        except Failure as failure:
            return str(failure)
        return "ok"

    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1), (2)")
    shop.write("acme", "INSERT INTO notes(job, body) VALUES (1, 'pump'), (2, 'valve')")
    shop.publish_or_pass("DROP TABLE notes", ["acme"])
    shop.write(f"acme/schema/{1 if IS_CONTROL else 2}", "DELETE FROM jobs WHERE id = 2")
    ghosts = c.rows("acme/schema/1", "SELECT body FROM search('valve')")
    inserts = [add_note("acme/schema/1"), add_note("acme/schema/1")]
    shop.withdraw()
    inserts.append(add_note("acme"))
finish(not ghosts and set(inserts) == {"ok"}, f"a search finds {ghosts}, and inserts get {inserts}")
