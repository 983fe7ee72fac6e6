"""Three ways to leave a release out give Alembic's table a revision that the schema doesn't have.

Later releases' `UPDATE ... WHERE version_num = ...` then match no row, or Alembic sees two heads.

Promise: docs/support.md: "Alembic's version table goes with the schema", and a fork takes `--without-release`
"as a restore does".
Cause: the call of `stamps::keep` in crates/history/src/routes/restore/files.rs.
- withdrawn: this form passes, and has a case of its own.
- fork: routes/load.rs never calls it. Earlier builds are wrong too.
- doubled: it doesn't run for `--only-deleted` from a moment within the withdrawn stage. Earlier builds are wrong too.
With --control no release is named, and the last moment comes after the undo.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop, moment

SCHEMA: str = """CREATE TABLE alembic_version(version_num VARCHAR(32) NOT NULL PRIMARY KEY);
INSERT INTO alembic_version VALUES ('a1'); CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost);"""
RELEASE: str = """ALTER TABLE jobs ADD note; UPDATE jobs SET cost = 0;
UPDATE alembic_version SET version_num = 'b2' WHERE version_num = 'a1';"""
STAMP: str = "SELECT * FROM alembic_version"
WITHOUT: list[str] = [] if IS_CONTROL else ["--without-release", "2"]
WANTED: dict[str, Rows] = {"fork": [["b2"]], "withdrawn": [["a1"]], "doubled": [["a1"]]}

with cluster() as c:
    shop = Shop(c, SCHEMA, "withdrawn", "doubled")
    shop.write("withdrawn", "INSERT INTO jobs VALUES (1, 12)")
    before: str = moment()
    shop.publish(RELEASE)
    assert shop.upgrades("withdrawn") and shop.upgrades("doubled")
    source: list[str] = ["--region", c.region, "--from", f"withdrawn@{before}"]
    c.cli("db", "create", "fork", *source, *WITHOUT).check_returncode()
    found: dict[str, Rows] = {"fork": c.rows("fork", STAMP)}
    within: str = moment()
    shop.withdraw()
    assert shop.upgrades("withdrawn") and shop.upgrades("doubled")
    c.cli("db", "restore", "withdrawn", before, *WITHOUT).check_returncode()
    c.cli("db", "restore", "doubled", "--undo-upgrade", 2).check_returncode()
    at: str = moment() if IS_CONTROL else within
    c.cli("db", "restore", "doubled", at, "--only-deleted").check_returncode()
    found |= {db: c.rows(db, STAMP) for db in ("withdrawn", "doubled")}
finish(found == WANTED, f"the schemas are at {WANTED}, and Alembic's tables have {found}")
