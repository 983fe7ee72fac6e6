"""While an upgrade has failed on one table, a restore of any other table is refused, as is its preview.

Promise: only a restore that may remove the blocking rows needs `--with-release` (docs/support.md),
and an error gives a true cause (E2).
Cause: `check` in crates/history/src/routes/restore/unblocking.rs (1498f6be) asks whether the moment's
rows block the upgrade too only if the scope is everything. Here they do, and the release never
names the restored table. A restore of the whole database is accepted. 0.4.0 passes.
With --control the upgrade succeeds.
"""

from harness import Failure, cluster, finish
from rollouts_kit import IS_CONTROL, Shop, moment

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);
CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT);"""

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    second = "roof" if IS_CONTROL else "pump"
    shop.write("acme", f"INSERT INTO jobs VALUES (1, 'pump'), (2, '{second}')")
    shop.write("acme", "INSERT INTO notes VALUES (1, 'gate')")
    shop.publish("CREATE UNIQUE INDEX one ON jobs(title);")
    assert shop.upgrades("acme") == IS_CONTROL
    before = moment()
    shop.write("acme", "UPDATE notes SET body = ''")
    try:
        c.manage("POST", "history/acme/restore", {"at": before, "table": "notes"})
    except Failure as failure:
        finish(False, f"the restore of notes got {failure}")
    notes = c.rows("acme", "SELECT body FROM notes")
    finish(notes == [["gate"]], f"the notes are {notes}")
