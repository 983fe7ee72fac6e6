"""An app's table whose one column is `version_num` is taken for Alembic's, and no undo or restore brings its rows back.

A release empties it. The undo, a restore and a restore `--without-release` all succeed, and leave it empty.

Promise: ST7 ("lists what it leaves"), and C5: a restore never loses values to a release silently.
Cause: `is_stamp` in crates/history/src/stamps.rs goes by the column's name alone. Alembic's is a VARCHAR(32).
819c7a5b and 0.4.0 pass. With --control the column is called `version`.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop, moment

COLUMN: str = "version" if IS_CONTROL else "version_num"

with cluster() as c:
    shop = Shop(c, f"CREATE TABLE accepted_terms({COLUMN} INTEGER PRIMARY KEY)", "acme")
    shop.write("acme", "INSERT INTO accepted_terms VALUES (1), (2)")
    before: str = moment()
    shop.publish("DELETE FROM accepted_terms")
    assert shop.upgrades("acme")
    ways: list[list[str]] = [["--undo-upgrade", "2"], [before], [before, "--without-release", "2"]]
    codes: list[int] = [c.cli("db", "restore", "acme", *way).returncode for way in ways]
    rows: Rows = c.rows("acme", "SELECT * FROM accepted_terms")
finish(rows == [[1], [2]], f"the three restores exited with {codes}, and the table has {rows}")
