"""A cascade into a dropped table still leaves ghosts in its index, if the same trigger also writes a plain table.

Older clients' inserts then fail, and after a withdrawal everybody's do.

Promise: V1 and V7, as in `stop_old_clients_inserts_fail_after_a_cascade_skips_their_index`.

Cause: only older clients have the table's triggers. A fix that picks the triggers which write only an index misses this one.

Refusing the release passes too. With --control a version 1 client deletes the job.
"""

from harness import Failure, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, edits DEFAULT 0);
CREATE TABLE notes(id INTEGER PRIMARY KEY, job INTEGER REFERENCES jobs ON DELETE CASCADE, body TEXT);
CREATE VIRTUAL TABLE search USING fts5(body);
CREATE TRIGGER added AFTER INSERT ON notes BEGIN
  INSERT INTO search(rowid, body) VALUES (new.id, new.body); END;
CREATE TRIGGER removed AFTER DELETE ON notes BEGIN DELETE FROM search WHERE rowid = old.id;
  UPDATE jobs SET edits = edits + 1 WHERE id = old.job; END;"""

with cluster() as c:

    def add_note(path: str) -> str:
        try:
            c.rows(path, "INSERT INTO notes(job, body) VALUES (1, 'paint')")
        except Failure as failure:
            return str(failure)
        return "ok"

    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO jobs(id) VALUES (1), (2)")
    shop.write("acme", "INSERT INTO notes(job, body) VALUES (1, 'pump'), (2, 'valve')")
    shop.publish_or_pass("DROP TABLE notes", ["acme"])
    shop.write(f"acme/schema/{1 if IS_CONTROL else 2}", "DELETE FROM jobs WHERE id = 2")
    ghosts = c.rows("acme/schema/1", "SELECT body FROM search('valve')")
    inserts = [add_note("acme/schema/1"), add_note("acme/schema/1")]
    shop.withdraw()
    inserts.append(add_note("acme"))
finish(not ghosts and set(inserts) == {"ok"}, f"a search finds {ghosts}, and inserts get {inserts}")
