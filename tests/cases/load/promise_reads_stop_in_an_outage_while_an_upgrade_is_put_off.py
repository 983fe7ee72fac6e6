"""With the store down and empty buffers, a release stops every plain read of a large database until the store is back."""

# P9: "With the lake or store cut off, edges serve until their buffers fill... Reads go on." The upgrade's rows
# don't fit the buffer, so it is put off for the whole outage. 0.3.0 answered from the rows before the release.
# The control publishes nothing. The small buffer only makes "large" mean 8 MiB.

import sys

from harness import Failure, finish
from known_kit import regions
from nodes import find, kill

FILL = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
INSERT INTO photos(seen, body) SELECT 0, hex(randomblob(1000)) FROM n"""

with regions(1, "--buffer", "32MiB") as c:
    c.publish("field", 1, "CREATE TABLE photos(id INTEGER PRIMARY KEY, seen INTEGER, body TEXT);")
    c.create("acme", "field")
    for _ in range(9):
        c.rows("acme", FILL)
        c.lake("field", "SELECT 1")
    kill(find(c, "store"))
    if "--control" not in sys.argv:
        c.publish("field", 2, "UPDATE photos SET seen = 1;")
    try:
        rows = c.rows("acme", "SELECT count(*) FROM photos", patience=20)
    except Failure as failure:
        finish(False, f"no read was answered in 20 s: {failure}")
    finish(rows == [[18_000]], f"expected 18000 rows, got {rows}")
