"""The rows of a table that was dropped and retired stay in the store for as long as releases go on."""

# H8, and lake.md: values "that every database had retired" before the horizon leave the store.
# That must hold for an app that releases more often than its retention, as a weekly one does.
# The control makes no later release.

import sys
import time

from harness import cluster, finish, until

with cluster("--retention", "10s", "--lakes", 1) as c:

    def megabytes() -> float:
        return float(c.manage("POST", "lake/compact")["bytes"] / 1e6)

    c.publish("field", 1, "CREATE TABLE jobs(n); CREATE TABLE passports(scan BLOB);")
    c.create("acme", "field")
    for _ in range(4):
        c.rows("acme", "INSERT INTO passports VALUES (randomblob(500000))")
    assert until(lambda: megabytes() > 2, 30)
    drop = {"sql": "DROP TABLE passports;", "retire_before": 2}
    c.manage("PUT", "apps/field/versions/2", drop)

    for version in range(3, 18):
        if "--control" not in sys.argv:
            c.publish("field", version, f"ALTER TABLE jobs ADD COLUMN c{version};")
        c.rows("acme", "INSERT INTO jobs(n) VALUES (1)")
        time.sleep(4)
        if megabytes() < 1:
            finish(True, "the dropped table's rows are in no file that is in use")
    finish(False, f"after six times the retention, {megabytes():.1f} MB of it is still in use")
