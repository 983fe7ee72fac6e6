"""A withdrawn drop of a table brings back its old ON DELETE CASCADE when the table is later dropped for good.

Version 2 drops `invoices`, and is withdrawn. Version 4 takes away their cascading key, so that invoices
outlast their jobs. Version 5 drops the table, which version 4 still uses. A version 5 client deletes a job, and its
invoice is deleted too. This database never took version 2.

Promise: V7, and docs/schema-changes.md: only a key that the dropped table has acts on other clients' deletes.
ST4: a database that never took a withdrawn version "never runs its statements".

Cause: `App::dropped_since` in crates/schema/src/keys/dropped.rs also counts the withdrawn version's drop, and so lists
the key as version 1 had it.

With --control the withdrawn version doesn't drop the table.
"""

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY);
CREATE TABLE invoices(id INTEGER PRIMARY KEY, job INTEGER REFERENCES jobs ON DELETE CASCADE);"""

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme", "canary")
    shop.write("acme", "INSERT INTO jobs VALUES (1)", "INSERT INTO invoices VALUES (7, 1)")
    shop.publish(
        "CREATE TABLE oops(n);" + ("" if IS_CONTROL else "DROP TABLE invoices;"), ["canary"]
    )
    shop.withdraw()
    shop.publish("ALTER TABLE invoices ALTER COLUMN job TO job INTEGER")
    shop.publish("DROP TABLE invoices")
    shop.write("acme/schema/5", "DELETE FROM jobs")
    invoices = c.rows("acme/schema/4", "SELECT id FROM invoices")
finish(invoices == [[7]], f"version 4 has no foreign key, and reads the invoices {invoices}")
