"""`db row acme versions 1.10` shows the history of the row whose TEXT key is '1.1'."""

# H6. The number is turned back into other text than was typed. The control has no row '1.1'.

import sys

from harness import cluster, finish

CONTROL = "--control" in sys.argv

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE versions(name TEXT PRIMARY KEY, note)")
    other = "1.2" if CONTROL else "1.1"
    c.rows("acme", f"INSERT INTO versions VALUES ('{other}', 'stranger'), ('1.10', 'mine')")
    done = c.cli("db", "row", "acme", "versions", "1.10")
    said = " ".join((done.stdout.strip() or done.stderr.strip().splitlines()[-1]).split())
    finish("stranger" not in said, f"it said {said.replace('─', '')!r}")
