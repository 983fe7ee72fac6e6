"""`--table` gives a row to a stranger, if a release passed a seeded id on by `last_insert_rowid()`.

Promise: C5: a narrow restore that would not be exact is refused.
"""

from harness import Rows, cluster, finish
from rollouts_kit import Shop, moment

SCHEMA: str = """CREATE TABLE tech(id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, tech_id INTEGER);"""
SEED: str = """INSERT INTO tech(name) VALUES ('Unassigned');
UPDATE jobs SET tech_id = last_insert_rowid() WHERE tech_id IS NULL;"""

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO tech VALUES (1, 'Ann')", "INSERT INTO jobs VALUES (1, NULL)")
    before = moment()
    shop.write("acme", "DELETE FROM jobs", "INSERT INTO tech(name) VALUES ('Bob')")
    shop.publish(SEED)
    assert shop.upgrades("acme")
    done = c.cli("db", "restore", "acme", before, "--table", "jobs")
    assert done.returncode == 0 or "CONFLICT" in done.stderr, done.stderr
    rows: Rows = c.rows("acme", "SELECT name FROM jobs JOIN tech t ON t.id = jobs.tech_id")
finish(["Bob"] not in rows, f"the job was never Bob's, and belongs to {rows}")
