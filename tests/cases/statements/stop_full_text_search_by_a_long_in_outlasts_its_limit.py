"""An FTS5 search by `IN` now takes time by the square of its values, and the limit of 30 s doesn't stop it.

Promises: T5, L2. `--control` makes the same search by a join. The earlier builds answer both in about a second.
"""

import sys
import time

from harness import Failure, cluster, finish

WORDS = 200_000
SEARCH = "SELECT count(*) FROM notes WHERE notes IN (SELECT word FROM wanted)"
if "--control" in sys.argv:
    SEARCH = "SELECT count(*) FROM wanted CROSS JOIN notes WHERE notes = word"

with cluster("--lakes", 1) as c:
    c.create("acme")
    for sql in [
        "CREATE TABLE wanted(word)",
        "CREATE VIRTUAL TABLE notes USING fts5(body)",
        f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {WORDS}) "
        "INSERT INTO wanted SELECT 'w' || i FROM n",
        "INSERT INTO notes VALUES ('w1'), ('w2')",
    ]:
        c.rows("acme", sql)
    start = time.monotonic()
    try:
        answer: object = c.rows("acme", SEARCH, patience=0)
    except Failure as failure:
        answer = str(failure)
    took = time.monotonic() - start

finish(answer == [[2]] and took < 20, f"the search gave {answer} after {took:.1f} s")
