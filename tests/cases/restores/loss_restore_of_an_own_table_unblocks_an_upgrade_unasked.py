"""`--table` on an own table removes the row that blocks an upgrade without asking, and then can't be undone.

Promise: docs/support.md: "a restore that may remove them needs `--with-release N`". The whole restore does ask.
Cause: `bears_on_upgrade` in crates/history/src/routes/restore/unblocking.rs (730c471b) knows only the app's tables,
but an own table's foreign key can fail an upgrade too. 819c7a5b has that commit, and 0.4.0 never asks.
With --control the table is the app's. A refusal passes.
"""

from harness import Rows, cluster, finish, until
from rollouts_kit import IS_CONTROL, Shop, moment

JOBS: str = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);"
PHOTOS: str = "CREATE TABLE photos(job INTEGER REFERENCES jobs, name TEXT)"

with cluster() as c:
    shop = Shop(c, JOBS + (PHOTOS if IS_CONTROL else ""), "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 'Demo')", *([] if IS_CONTROL else [PHOTOS]))
    before: str = moment()
    shop.write("acme", "INSERT INTO photos VALUES (1, 'roof')")
    shop.publish("DELETE FROM jobs WHERE title = 'Demo'")
    assert not shop.upgrades("acme")
    last: str = moment()
    done = c.cli("db", "restore", "acme", before, "--table", "photos")
    if done.returncode != 0:
        finish("--with-release" in done.stderr, "the restore was refused")
    assert until(lambda: c.rows("acme", "SELECT 1") and shop.version("acme") == 2, 30)
    said: str = c.cli("db", "restore", "acme", last, "--table", "photos").stderr
    rows: Rows = c.rows("acme", "SELECT * FROM photos")
finish(bool(rows), f"the restore asked nothing, and undoing it got: {' '.join(said.split())}")
