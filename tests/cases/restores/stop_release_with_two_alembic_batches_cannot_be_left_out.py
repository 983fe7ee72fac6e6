"""`--without-release` is refused if the release adds a column with DEFAULT CURRENT_TIMESTAMP and then rebuilds that table again.

Alembic writes this for two `batch_alter_table` blocks on one table, and puts the reflected default in brackets. The
restore blames the rows, with "NOT NULL constraint failed", for a column that has a default.

Promise: C5, and docs/support.md: the release "changes the schema, but none of the rows".

Cause: not confirmed. Probably only the stages that crates/schema/src/without.rs removes fill the column.

With --control there is one batch.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop, moment


def batch(columns: str, copied: str) -> str:
    return f"""CREATE TABLE _alembic_tmp_jobs(id TEXT NOT NULL, cost INTEGER, {columns},
    PRIMARY KEY (id));
    INSERT INTO _alembic_tmp_jobs({copied}) SELECT {copied} FROM jobs;
    DROP TABLE jobs; ALTER TABLE _alembic_tmp_jobs RENAME TO jobs;"""


FIRST: str = batch("made DATETIME DEFAULT CURRENT_TIMESTAMP NOT NULL", "id, cost")
SECOND: str = batch(
    "made DATETIME DEFAULT (CURRENT_TIMESTAMP) NOT NULL, state TEXT DEFAULT 'open' NOT NULL",
    "id, cost, made",
)

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id TEXT NOT NULL, cost INTEGER, PRIMARY KEY (id));", "acme")
    shop.write("acme", "INSERT INTO jobs VALUES ('a', 50)")
    before = moment()
    shop.publish(FIRST + ("" if IS_CONTROL else SECOND) + "UPDATE jobs SET cost = 0;")
    assert shop.upgrades("acme")
    done = c.cli("db", "restore", "acme", before, "--without-release", 2)
    rows: Rows = c.rows("acme", "SELECT cost FROM jobs")
finish(rows == [[50]], f"the cost is {rows}: {done.stderr.splitlines()[-1]}")
