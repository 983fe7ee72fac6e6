"""A restore is refused across any release that Alembic wrote, even one that only adds a column.

Each file of `alembic upgrade --sql` ends by updating the one row of `alembic_version`, whose only column is
its key. The restore reads that as a deleted row and says that the release "loses" values. With
`--only-deleted`, the advised `--without-release` is refused too. So support must give `--with-release` for
every release, which also turns off the check for those that did real damage.

Promise: docs/schema-changes.md: "For Alembic, save what `upgrade --sql` prints". docs/support.md, "Across a
release", lists when a restore is refused, and this release deletes no row, blanks no value and makes none
equal. Errors have a true cause (E2).

Cause: `TableReport::follow_by` in crates/history/src/releases.rs pairs rows by their key, so a row that
has nothing else than its changed key counts under `drops_rows`.

With --control the release lacks that last statement.
"""

import sys

from harness import cluster, finish, now

INIT = """
CREATE TABLE alembic_version (
    version_num VARCHAR(32) NOT NULL,
    CONSTRAINT alembic_version_pkc PRIMARY KEY (version_num)
);
CREATE TABLE job (id INTEGER NOT NULL, title VARCHAR(50), PRIMARY KEY (id));
INSERT INTO alembic_version (version_num) VALUES ('1975ea83b712') RETURNING version_num;
"""
STAMP = """
UPDATE alembic_version SET version_num='ae1027a6acf0' WHERE alembic_version.version_num = '1975ea83b712';
"""

with cluster() as c:
    c.publish("field", 1, INIT)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO job VALUES (1, 'Pump'), (2, 'Valve')")
    before = now()
    c.publish(
        "field", 2, "ALTER TABLE job ADD COLUMN note TEXT;" + STAMP * ("--control" not in sys.argv)
    )
    c.rows("acme", "DELETE FROM job WHERE id = 1")
    done = c.cli("db", "restore", "acme", before, "--only-deleted")
    rows = c.rows("acme", "SELECT title FROM job")

said = " ".join((done.stderr + done.stdout).split())
finish(rows == [["Pump"], ["Valve"]], f"acme has {rows}. The restore said: {said[:330]}")
