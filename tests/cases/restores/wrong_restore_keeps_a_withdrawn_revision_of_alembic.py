"""A restore that named a withdrawn release in `--without-release` kept its revision, though its schema was gone.

Promise: docs/support.md: "Alembic's version table goes with the schema".
With --control no release is named.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop, moment

SCHEMA: str = """CREATE TABLE alembic_version(version_num VARCHAR(32) NOT NULL PRIMARY KEY);
INSERT INTO alembic_version VALUES ('a1'); CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost);"""

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 12)")
    before: str = moment()
    shop.publish("ALTER TABLE jobs ADD note; UPDATE alembic_version SET version_num = 'b2';")
    assert shop.upgrades("acme")
    shop.withdraw()
    assert shop.upgrades("acme")
    without: list[str] = [] if IS_CONTROL else ["--without-release", "2"]
    c.cli("db", "restore", "acme", before, *without).check_returncode()
    found: Rows = c.rows("acme", "SELECT * FROM alembic_version")
finish(found == [["a1"]], f"the schema is at a1, and Alembic's table has {found}")
