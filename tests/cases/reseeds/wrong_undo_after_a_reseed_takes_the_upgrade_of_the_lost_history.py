"""`--undo-upgrade` succeeds and puts nothing back, if the database took the version again after a reseed.

ST7: it puts back the cells and rows that a version changed, and lists what it leaves. Here the edges are
put back from before a harmful release and reseeded, so the database upgrades a second time. No client
writes after that, yet the undo leaves the damage as "changed since", and doesn't list all of it.

Cause: `Upgrade::find` in crates/history/src/routes/restore/undo/upgrade.rs takes the first record that
has the version. That one is of the history that was given up. The reseed and the real upgrade then
count as later writes.

With --control, the folders are copied after the release.
"""

from harness import finish
from operator_kit import CONTROL
from operators_kit import copy_folders, put_folders_back, quiet, reseed, rollout, started

READ = "SELECT id, price FROM jobs ORDER BY id"

with started({"us-east": 3}) as s:
    s.publish(1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price INTEGER);")
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 750), (2, 990), (3, 20), (4, 1250)")
    sound = s.rows("acme", READ)
    quiet(s)
    if not CONTROL:
        copy_folders(s, "edge")
        s.rows("acme", "DELETE FROM jobs WHERE id = 4")
    s.publish(2, "DELETE FROM jobs WHERE price < 100; UPDATE jobs SET price = price / 100;")
    s.rows("acme", READ)
    quiet(s)
    if CONTROL:
        copy_folders(s, "edge")

    put_folders_back(s, "edge")
    s.start()
    reseed(s)
    assert s.rows("acme", READ) == [[1, 7], [2, 9], [4, 12]]
    rollout(s, withdraw=True)
    code, printed = s.cli("db", "restore", "acme", "--undo-upgrade", 2)
    print(printed)
    rows = s.rows("acme", READ)
    is_refused = code != 0 and "CONFLICT" in printed and not CONTROL
    finish(
        rows == sound or is_refused, f"it exited with {code}, and left {rows} in place of {sound}"
    )
