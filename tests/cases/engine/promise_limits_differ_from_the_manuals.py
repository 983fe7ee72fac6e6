"""A row, a reply or a transaction is refused within the manual's limits, or not past them (L10)."""

import time

from edge_kit import Stream, attempt, numbers
from harness import Failure, cluster, finish

FITS = {
    "INSERT INTO jobs VALUES (1, zeroblob(8388000))": True,
    "INSERT INTO jobs VALUES (2, zeroblob(8388700))": False,
    f"SELECT hex(zeroblob(500000)) FROM {numbers(30)}": True,
    f"SELECT hex(zeroblob(500000)) FROM {numbers(36)}": False,
    f"INSERT INTO jobs SELECT NULL, randomblob(100000) FROM {numbers(1100)}": True,
    f"INSERT INTO jobs SELECT NULL, randomblob(100000) FROM {numbers(1500)}": False,
}

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(id INTEGER PRIMARY KEY, body)")
    s, began = Stream(c, "acme"), time.monotonic()
    s.must("BEGIN", "DELETE FROM jobs")
    while not isinstance(s.send("SELECT 1")[0], Failure) and time.monotonic() < began + 80:
        time.sleep(3)
    lasted = time.monotonic() - began

    got = {sql: attempt(c, "acme", sql, patience=60) for sql in FITS}
    wrong = [(sql, it) for sql, it in got.items() if isinstance(it, str) == FITS[sql]]
    finish(not wrong and 59 < lasted < 66, f"a transaction lasted {lasted:.0f} s. {wrong!s:.400}")
