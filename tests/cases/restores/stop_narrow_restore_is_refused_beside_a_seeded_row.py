"""A seeded row's id must stop only those narrow restores that would write it, or what was derived from it.

Promise: C5. This guards the refusal of `wrong_table_restore_links_a_row_to_a_seeded_id_that_is_anothers`.
"""

from harness import Rows, cluster, finish
from rollouts_kit import Shop, moment

SCHEMA: str = """CREATE TABLE techs(id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost INT); CREATE TABLE audit(job);
CREATE TRIGGER noted AFTER UPDATE ON jobs BEGIN INSERT INTO audit VALUES (new.id); END;"""
RELEASE: str = """INSERT INTO techs(name) VALUES ('Unassigned');
ALTER TABLE jobs ADD cents; UPDATE jobs SET cents = cost * 100;"""
WAYS: dict[str, list[str]] = {"table": ["--table", "jobs"], "deleted": ["--only-deleted"]}

with cluster() as c:
    shop = Shop(c, SCHEMA, *WAYS)
    for db in WAYS:
        shop.write(db, "INSERT INTO techs VALUES (1, 'Ann')", "INSERT INTO jobs VALUES (1, 5)")
    before = moment()
    for db in WAYS:
        shop.write(db, "INSERT INTO techs(name) VALUES ('Bob')", "INSERT INTO audit VALUES (9)")
    shop.publish(RELEASE)
    rows: Rows = []
    said: str = ""
    for db, options in WAYS.items():
        assert shop.upgrades(db)
        shop.write(db, "DELETE FROM jobs", "DELETE FROM techs WHERE id = 1")
        said += c.cli("db", "restore", db, before, *options).stderr
        rows += c.rows(db, "SELECT cents, (SELECT count(*) FROM techs) FROM jobs")
finish(rows == [[500, 2], [500, 3]], f"the jobs are {rows}: {said}")
