"""After a plain rebuild of a table with no key is withdrawn, `--only-deleted` is refused though no row was changed.

The same restore is accepted, and exact, if the rebuild is kept. The refusal blames "a row that a left-out release changed".

Promise: docs/support.md: after a rebuild it is refused only "if one may have changed". Errors have a true cause (E2).
Cause: `misses_changes` in crates/history/src/routes/restore/since.rs believes the `overwrites` of
`at_the_home`, which is set once the rebuild closes a gap in the rowids. Earlier builds accept the restore.
With --control the rebuild is released to all instead.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop, moment

REBUILD: str = """CREATE TABLE next(body TEXT NOT NULL); INSERT INTO next SELECT body FROM notes;
DROP TABLE notes; ALTER TABLE next RENAME TO notes;"""

with cluster() as c:
    shop = Shop(c, "CREATE TABLE notes(body TEXT)", "acme")
    shop.write("acme", "INSERT INTO notes VALUES ('a'), ('b'), ('c'), ('d')")
    before: str = moment()
    shop.write("acme", "INSERT INTO notes VALUES ('e')", "DELETE FROM notes WHERE body = 'd'")
    shop.publish(REBUILD, ["acme"])
    assert shop.upgrades("acme")
    if IS_CONTROL:
        shop.steer(percent=100)
    else:
        shop.withdraw()
    assert shop.upgrades("acme")
    said: str = c.cli("db", "restore", "acme", before, "--only-deleted").stderr
    rows: Rows = c.rows("acme", "SELECT body FROM notes ORDER BY 1")
finish(rows == [[it] for it in "abcde"], f"the notes are {rows}: {' '.join(said.split())}")
