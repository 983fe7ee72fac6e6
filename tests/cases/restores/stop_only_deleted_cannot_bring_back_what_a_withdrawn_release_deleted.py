"""`--only-deleted` is refused if a withdrawn release only deleted rows of a keyless table that was later rebuilt.

Promise: docs/support.md: a withdrawn release "counts as left out", and the restore is refused only if a row "may have changed".
Cause: `misses_changes` in crates/history/src/routes/restore/since.rs tests `TableReport::overwrites`, which any
delete sets. Earlier builds pass. With --control the release is left out by `--without-release` instead.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop, moment

REBUILD: str = """CREATE TABLE next(body TEXT NOT NULL); INSERT INTO next SELECT body FROM notes;
DROP TABLE notes; ALTER TABLE next RENAME TO notes;"""

with cluster() as c:
    shop = Shop(c, "CREATE TABLE notes(body TEXT)", "acme")
    shop.write("acme", "INSERT INTO notes VALUES ('a'), ('b'), ('c')")
    before: str = moment()
    shop.publish("DELETE FROM notes WHERE body = 'c'")
    assert shop.upgrades("acme")
    if not IS_CONTROL:
        shop.withdraw()
    shop.publish(REBUILD)
    assert shop.upgrades("acme")
    options: list[str] = ["--without-release", "2"] if IS_CONTROL else []
    said: str = c.cli("db", "restore", "acme", before, "--only-deleted", *options).stderr
    rows: Rows = c.rows("acme", "SELECT body FROM notes ORDER BY 1")
finish(rows == [["a"], ["b"], ["c"]], f"the notes are {rows}: {' '.join(said.split())}")
