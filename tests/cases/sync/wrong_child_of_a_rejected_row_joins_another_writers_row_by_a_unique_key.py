"""A phone's children of a rejected row go to another writer's row, if the foreign key names a `UNIQUE` column.

Two phones each make job number J-7 offline, with random primary keys as the manual advises. The second's job
is rejected. Its next transaction, a charge for J-7, is applied, and now belongs to the other customer's job.

Promise: Y6 and docs/sync.md, a transaction that "uses a key that a rejected transaction created" gets
DEPENDS_ON_REJECTED.

journal/bugs/child-of-a-rejected-row-joins-another-by-a-unique-key.md has the cause.

With --control the number is the primary key.
"""

import sys

from harness import cluster, finish
from sync_kit import Phone

KEYS = (
    "id TEXT, number TEXT PRIMARY KEY"
    if "--control" in sys.argv
    else "id TEXT PRIMARY KEY, number TEXT UNIQUE"
)

with cluster("--lakes", 1) as c:
    c.publish(
        "field",
        1,
        f"""CREATE TABLE jobs({KEYS}, customer TEXT);
        CREATE TABLE charges(id TEXT PRIMARY KEY, job TEXT NOT NULL REFERENCES jobs(number), cents INT);""",
    )
    c.create("acme", "field")
    ann, bob = Phone(c, "acme/schema/1"), Phone(c, "acme/schema/1")
    assert ann.sync() is None and bob.sync() is None
    ann.sql("INSERT INTO jobs VALUES ('a-8f31', 'J-7', 'Smith')")
    bob.sql("INSERT INTO jobs VALUES ('b-c2d9', 'J-7', 'Jones')")
    bob.sql("INSERT INTO charges VALUES ('b-77e0', 'J-7', 50000)")
    assert ann.sync() is None
    bob.sync()
    codes = [it["code"] for it in bob.call("rejected")]
    billed = c.rows("acme", "SELECT customer, cents FROM charges JOIN jobs ON number = job")
    finish(
        not billed, f"Bob's rejections are {codes}, and his charge for Jones is billed to {billed}"
    )
