"""After a release corrects a generated column's formula, an older version's replica keeps the old one.

Its home, at the same URL, gives the corrected values.

Promise: Y2, a pull gives the local file the home's rows under the version in its URL, and docs/live.md,
libSQL gets generated columns.

Cause: the copy has the table's definition from the URL's version (crates/sync/src/shape.rs,
`Shape::definition`), and `CopyFile::write` in file.rs leaves generated values for that to compute. A home
computes them by the newest formula for every version.
"""

from harness import cluster, finish
from live_kit import CONTROL, LIBSQL_JS, Phone

COLUMNS = "(id INTEGER PRIMARY KEY, net INT, gross INT AS (net * {} / 100) STORED)"
NEW_RATE = f"""
CREATE TABLE new_bills{COLUMNS.format(119 if CONTROL else 121)};
INSERT INTO new_bills SELECT id, net FROM bills;
DROP TABLE bills;
ALTER TABLE new_bills RENAME TO bills;
"""

with cluster() as c:
    c.publish("field", 1, f"CREATE TABLE bills{COLUMNS.format(119)};")
    c.create("acme", "field")
    c.publish("field", 2, NEW_RATE)
    c.rows("acme/schema/2", "INSERT INTO bills VALUES (1, 100)")
    replica = Phone(c, LIBSQL_JS, "acme/schema/1")
    if refusal := replica.refusal("pull", "SELECT * FROM bills"):
        finish(not CONTROL, f"the app was told: {refusal}")
    got, expected = (
        replica.sql("SELECT * FROM bills"),
        c.rows("acme/schema/1", "SELECT * FROM bills"),
    )
    finish(got == expected, f"after sync() the replica has {got}, and its home {expected}")
