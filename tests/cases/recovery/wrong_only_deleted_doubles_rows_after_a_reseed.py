"""After a reseed, --only-deleted doubles a row that was updated."""

# C5, and support.md: it brings back "the rows that have been deleted since". A reseed logs each
# row that differs as a delete and an insert, which a restore took for
# a stranger with the old rowid. The control's store is never put back.

import time

from harness import finish, now, until
from operator_kit import CONTROL, JOBS, site

MORE = """CREATE TABLE notes(author, body);
CREATE TABLE parts(id INTEGER PRIMARY KEY, job REFERENCES jobs, name);"""

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS + MORE)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'open'), (2, 'open'), (3, 'open')")
    s.rows("acme", "INSERT INTO notes VALUES (1, 'draft')")
    s.rows("acme", "INSERT INTO parts VALUES (1, 1, 'valve'), (2, 3, 'hose')")
    moment = now()
    s.lake("SELECT 1")
    time.sleep(2)
    backup = s.back_up()
    s.rows("acme", "UPDATE notes SET body = 'final'")
    s.rows("acme", "UPDATE jobs SET note = 'done' WHERE id <> 2")
    s.lake("SELECT 1")
    if not CONTROL:
        s.kill("lake")
        s.put_in_store(backup)
        s.start()
        s.wait_for_problem("put back", 10)
        assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 60)
        s.settle()

    s.rows("acme", "DELETE FROM parts")
    reply = s.manage("POST", "history/acme/restore", {"at": moment, "only_deleted": True})
    left_out = {table["table"]: table.get("left_out") for table in reply["tables"]}
    got = [s.rows("acme", sql) for sql in ("SELECT body FROM notes", "SELECT name FROM parts")]
    # Newer jobs may have taken both ids, if the table was emptied and filled again.
    expected = [[["final"]], [["valve"], ["hose"]] if CONTROL else []]
    is_counted = CONTROL or (left_out.get("notes"), left_out.get("parts")) == (1, 2)
    finish(
        got == expected and is_counted, f"expected {expected}, got {got} and {left_out} left out"
    )
