"""A repeated undo brings a deleted row back a second time, once a computed default has been changed.

Promise: ST7. `--undo-upgrade` is safe to repeat.
Cause: since 1498f6be, a row that comes back takes a later column's computed default. In a table with
no primary key, the repeat knows that row only by blanking `UpgradedTable::defaulted`
(crates/history/src/routes/restore/undo/table.rs), which goes by today's defaults. 0.4.0 passes.
With --control the last release leaves the default alone.
"""

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop

NOTES = "SELECT body FROM notes ORDER BY body"
CHANGE = "ADD other" if IS_CONTROL else "ALTER seen TO seen TEXT"

with cluster() as c:
    shop = Shop(c, "CREATE TABLE notes(job INTEGER, body TEXT);", "acme")
    shop.write("acme", "INSERT INTO notes VALUES (1, 'gate'), (2, 'key')")
    shop.publish("DELETE FROM notes WHERE job = 2;")
    shop.publish("ALTER TABLE notes ADD seen TEXT DEFAULT CURRENT_TIMESTAMP;")
    assert shop.upgrades("acme")
    shop.write("acme", "INSERT INTO notes(job, body) VALUES (3, 'ladder')")
    c.manage("POST", "history/acme/restore", {"undo_upgrade": 2})
    once = c.rows("acme", NOTES)
    assert once == [["gate"], ["key"], ["ladder"]], once
    shop.publish(f"ALTER TABLE notes {CHANGE};")
    assert shop.upgrades("acme")
    c.manage("POST", "history/acme/restore", {"undo_upgrade": 2})
    twice = c.rows("acme", NOTES)
    finish(twice == once, f"the undo left {once}, and its repeat {twice}")
