"""While the catalog is away, a libSQL replica's sync hangs and fails, though its home and the lake serve.

Y2 and Y3: the manual says only that pulls need the lake. Each of the replica's writes pulls, and its calls
block its whole process for over a minute.

Cause: a generation ends after twice the file's pages and 512 more. `Copies::frames` in
crates/sync/src/copies.rs then needs a write to the catalog, where it could go on in the old generation.

With --control, the other two regions stay up.
"""

import time

from harness import finish
from live_kit import CONTROL, LIBSQL_JS, Phone
from nodes import find, kill, three_regions

with three_regions() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, photo)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, NULL)")
    replica = Phone(c, LIBSQL_JS, "acme/schema/1")
    replica.pull()
    if not CONTROL:
        kill(find(c, "eu-west", "ap-south"))
    for number in range(40):
        c.rows("acme", "UPDATE jobs SET photo = randomblob(100000)")
        began = time.monotonic()
        if refusal := replica.refusal("pull"):
            finish(False, f"sync {number} failed after {time.monotonic() - began:.0f} s: {refusal}")
    finish(True, "every sync succeeded")
