"""After a release that changes rows, one open transaction stops its database's reads.

Promise: beside an open transaction, "reads outside a transaction go on" (docs/sql.md).

Cause: such a read needs the upgrade, whose outcome depends on what the transaction writes.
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
        c.publish("field", 2, "ALTER TABLE jobs ADD COLUMN rank; UPDATE jobs SET rank = id")
        read = attempt(c, "acme", "SELECT count(*) FROM jobs", patience=0)

finish(read == [[0]], f"the read beside the transaction got {read}")
