"""A read of what a release adds waits for a transaction that began before the release.

Promise: beside an open transaction, reads outside a transaction go on.

The transaction's commit may yet fail the upgrade, as by taking the new table's name, so nothing of the
new version can be shown beside it. It is rolled back before the read would be refused.
"""

from edge_kit import Stream, attempt
from harness import cluster, finish
from homes_kit import kept_open

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs (id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    writer = Stream(c, "acme")
    writer.must("BEGIN", "INSERT INTO jobs VALUES (1)")
    with kept_open(writer):
        c.publish("field", 2, "CREATE TABLE tags (id INTEGER PRIMARY KEY)")
        read = attempt(c, "acme", "SELECT count(*) FROM tags", patience=0)

finish(read == [[0]], f"the read beside the transaction got {read}")
