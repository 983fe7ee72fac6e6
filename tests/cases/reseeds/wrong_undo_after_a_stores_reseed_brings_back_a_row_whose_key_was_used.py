"""After a store's reseed, `--undo-upgrade` brings back a deleted row whose key clients used in the lost stretch.

ST7: it leaves what has been written since. Here a client inserts a row under the key of one that the release
deleted, and deletes it again. The store loses both writes, and the reseed finds no row that differs.

With --control, the backup is made after those writes.
"""

from harness import finish
from operator_kit import CONTROL
from operators_kit import put_bucket_back, quiet, reseed, rollout, started

READ = "SELECT id, price FROM jobs ORDER BY id"

with started({"us-east": 3}) as s:
    s.publish(1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price INTEGER);")
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 750), (2, 20)")
    s.publish(2, "DELETE FROM jobs WHERE price < 100;")
    s.rows("acme", "INSERT INTO jobs VALUES (3, 990)")
    quiet(s)
    backup = s.back_up()
    s.rows("acme", "INSERT INTO jobs VALUES (2, 30)")
    s.rows("acme", "DELETE FROM jobs WHERE id = 2")
    quiet(s)

    put_bucket_back(s, s.back_up() if CONTROL else backup)
    reseed(s)
    s.settle()
    rollout(s, withdraw=True)
    code, said = s.cli("db", "restore", "acme", "--undo-upgrade", 2)
    rows = s.rows("acme", READ)
    if code != 0:
        assert "--accept reseed" in said, said
        s.must("db", "restore", "acme", "--undo-upgrade", 2, "--accept", "reseed")
        assert s.rows("acme", READ) == [[1, 750], [2, 20], [3, 990]]
    finish(rows == [[1, 750], [3, 990]], f"the undo left {rows}")
