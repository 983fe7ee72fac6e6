"""An offline phone's `REPLACE` wipes newer columns and deletes newer tables' rows, if its version was retired meanwhile.

Promise: V4, an old client's write keeps the columns that it can't see (changelog: "An older client's REPLACE acts
as an update on what it can't see"), and Y12, a retired version's outbox is applied or gets SCHEMA_CHANGED.

journal/bugs/phones-replace-takes-what-it-never-knew.md has the cause.

A rejection is accepted. With --control version 1 is not retired.
"""

import sys

from harness import cluster, finish
from sync_kit import Phone

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id TEXT PRIMARY KEY, title TEXT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES ('j1', 'boiler')")
    phone = Phone(c, "acme/schema/1")
    assert phone.sync() is None
    phone.sql("INSERT OR REPLACE INTO jobs (id, title) VALUES ('j1', 'boiler, urgent')")
    c.publish(
        "field",
        2,
        """ALTER TABLE jobs ADD notes TEXT;
        CREATE TABLE invoices(id TEXT PRIMARY KEY, job TEXT REFERENCES jobs ON DELETE CASCADE, cents INT);""",
    )
    c.rows("acme/schema/2", "UPDATE jobs SET notes = 'door code 4711'")
    c.rows("acme/schema/2", "INSERT INTO invoices VALUES ('i1', 'j1', 12500)")
    retiring = {} if "--control" in sys.argv else {"retire_before": 2}
    c.manage(
        "PUT", "apps/field/versions/3", {"sql": "CREATE INDEX by_job ON invoices(job);"} | retiring
    )
    phone.close()
    phone = Phone(c, "acme/schema/3", file=phone.file)  # the app has been updated
    error = phone.sync()
    jobs, invoices = c.rows("acme", "SELECT * FROM jobs"), c.rows("acme", "SELECT * FROM invoices")
    finish(
        jobs[0][2] == "door code 4711" and len(invoices) == 1,
        f"sync gave {error}. The home has the jobs {jobs} and the invoices {invoices}",
    )
