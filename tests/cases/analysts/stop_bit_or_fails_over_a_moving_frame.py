"""`bit_or` and `bit_and` over a moving frame get the engine's own error, though they are listed."""

# H5. The control uses `bit_xor`.

import sys

from harness import Failure, cluster, finish

MOVING = "SELECT {}(hours) OVER (ORDER BY id ROWS 1 PRECEDING) FROM jobs ORDER BY id"
TRIGGER = MOVING.format("bit_or"), [[4], [6], [15]]
CONTROL = MOVING.format("bit_xor"), [[4], [2], [15]]
SQL, WANT = CONTROL if "--control" in sys.argv else TRIGGER

with cluster("--lakes", 1) as c:
    schema = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state TEXT, hours INTEGER);"
    c.publish("field", 1, schema + "CREATE TABLE visits(job INTEGER, paid INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'done', 4), (2, 'done', 6), (3, 'open', 9)")
    c.rows("acme", "INSERT INTO visits VALUES (1, 1), (2, 0)")
    try:
        got = c.lake("field", SQL)
    except Failure as failure:
        finish(False, f"expected {WANT}, got {failure}")
    finish(got == WANT, f"expected {WANT}, got {got}")
