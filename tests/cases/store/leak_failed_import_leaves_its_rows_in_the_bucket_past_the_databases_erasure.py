"""A refused import leaves its rows in the bucket for the whole retention, even once the database that was then imported is erased.

C4: an import "leaves nothing if it fails". P2: nothing that was refused reaches the lake. The file's last row breaks a CHECK, so
the import is refused after it has sent the rest. The user mends the file, imports it, and later erases the database. The erasure
is called complete, and a compacted file still has the rows. The command only notes another, deleted database of that name.

A failed import is deleted like any database, so an erasure must take those that were to have its name.

With --control the file is sound the first time.
"""

import os
import sqlite3
import time
from contextlib import closing, suppress

from harness import finish, until
from operator_kit import CONTROL, site
from spares import read_plain

JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, note BLOB, hours INTEGER {})"
note = os.urandom(400)

with site({"us-east": 3}) as s:

    def holders() -> list[str]:
        found = []
        for file in (s.data("store-1") / "objects").iterdir():
            with suppress(OSError):
                found += [file.name] if note[20:-20] in read_plain(file) else []
        return found

    s.edit("[edge]", "[edge]\nthreads = 1")
    s.edit("[lake]", "[lake]\nerase_seconds = 10")
    s.start()
    s.settle()
    s.publish(1, JOBS.format("CHECK (hours > 0)"))
    file = s.folder / "acme.sqlite"
    load = ["db", "create", "acme", "--region", "us-east", "--from", file, "--app", "field"]
    with closing(sqlite3.connect(file, isolation_level=None)) as source:
        source.executescript(
            JOBS.format("")
            + """; WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000)
            INSERT INTO jobs SELECT i, randomblob(400), i < 20000 FROM n"""
        )
        source.execute("UPDATE jobs SET note = ? WHERE id = 5", [note])
        if not CONTROL:
            assert "CHECK constraint failed" in s.cli(*load)[1]
        source.execute("UPDATE jobs SET hours = 1")
    s.must(*load)
    s.lake("SELECT 1")
    s.must("db", "erase", "acme", "--yes")
    assert until(lambda: s.manage("GET", "databases/acme/erasures")["erasures"][0]["complete"], 90)
    s.manage("POST", "lake/compact", {})
    until(lambda: time.sleep(2) or not holders(), 40)
    finish(
        not holders(),
        f"the erasure is complete, and these objects have a row of the file: {holders()}",
    )
