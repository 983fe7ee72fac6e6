"""A query of sqlite_sequence with both * and rowid lists the names that other versions have."""

from harness import cluster, finish
from rollouts_kit import Shop

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT);", "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1)")
    shop.publish("ALTER TABLE jobs RENAME TO visits;")
    names = [row[0] for row in c.rows("acme/schema/2", "SELECT *, rowid FROM sqlite_sequence")]
    finish(names == ["visits"], f"version 2 finds counters for {names}")
