"""`db row DB TABLE 7` says that history has no change, if the key is the REAL 7."""

# H6. `WHERE k = 7` finds the row. The control types 7.0.

import sys

from harness import cluster, finish

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE sizes(k REAL PRIMARY KEY, stock)")
    c.rows("acme", "INSERT INTO sizes VALUES (7, 1)")
    said = c.cli("db", "row", "acme", "sizes", "7.0" if "--control" in sys.argv else "7").stdout
    finish("insert" in said, " ".join(said.replace("─", "").split()))
