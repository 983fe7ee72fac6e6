"""`--table` erases entries that the app has since written straight into the table's search index.

Promise: C5.
"""

from harness import Rows, cluster, finish
from rollouts_kit import Shop, moment

SCHEMA: str = """CREATE TABLE jobs(id TEXT PRIMARY KEY NOT NULL, title TEXT, cost INT);
CREATE VIRTUAL TABLE search USING fts5(id UNINDEXED, title);
CREATE TRIGGER added AFTER INSERT ON jobs BEGIN INSERT INTO search VALUES (new.id, new.title); END;
CREATE TRIGGER removed AFTER DELETE ON jobs BEGIN DELETE FROM search WHERE id = old.id; END;"""

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO jobs VALUES ('a', 'Pump', 5)")
    before = moment()
    shop.write("acme", "UPDATE jobs SET cost = 0", "INSERT INTO search VALUES ('m', 'Manual')")
    done = c.cli("db", "restore", "acme", before, "--table", "jobs")
    assert done.returncode == 0, done.stderr
    found: Rows = c.rows("acme", "SELECT id FROM search ORDER BY 1")
finish(found == [["a"], ["m"]], f"the index has {found}")
