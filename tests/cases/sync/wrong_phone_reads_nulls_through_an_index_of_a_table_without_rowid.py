"""On Turso's clients, a query that uses an index of a WITHOUT ROWID table gets NULL for its other columns.

Y2: a pull gives the local file the home's rows. KB61 admits only refusals for such tables, not wrong reads.

Cause: Turso can't follow such an index to its table, and `Shape::of` in crates/sync/src/shape.rs leaves
the index in its copy.

With --control, the table has no index.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone

TABLE = "CREATE TABLE prices(part TEXT PRIMARY KEY, kind, cents) WITHOUT ROWID;"
READ = "SELECT * FROM prices WHERE kind = 'valve'"

with cluster() as c:
    c.publish("field", 1, TABLE + ("" if CONTROL else "CREATE INDEX by_kind ON prices(kind);"))
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO prices VALUES ('v-1', 'valve', 950), ('p-1', 'pipe', 120)")
    got = [Phone(c, it, "acme/schema/1", it[-4:]).sql(READ) for it in (TURSO_JS, TURSO_PYTHON)]
    home = c.rows("acme", READ)
    finish(got == [home, home], f"the home gives {home}, and the two phones give {got}")
