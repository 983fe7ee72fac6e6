"""An edge that has restarted in a region that is cut off serves SQL, but resumes no admin's or app's listener.

F1 and P9. Its group must know without the catalog that the name was never used before.
"""

import nodes
from harness import Failure, finish
from streams_kit import events

with nodes.three_regions() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    near = nodes.restarted_while_cut_off(c)
    for _ in range(2):
        near.rows("acme", "INSERT INTO jobs VALUES (NULL)")
    try:
        heard = [next(events(near.url, "/db/acme/changes", it))[2]["lsn"] for it in ("1", "2")]
    except Failure as failure:
        finish(False, f"the listener was refused with {failure}")
    finish(heard == [2, 3], f"after the cursors 1 and 2, listeners heard the LSNs {heard}")
