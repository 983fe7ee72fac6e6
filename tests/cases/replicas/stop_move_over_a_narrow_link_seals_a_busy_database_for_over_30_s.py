"""A move over a narrow link stops a busy database of 100 KB for over 30 s.

The region's uplink carries 2 Mbit/s, and one client rewrites the database faster than that, so some
megabytes of records wait for the lake. Nothing fails, and without the move no write is refused.

Promise: R2, no database is silent for 30 s.

Cause, from reading: `is_far_behind` in crates/edge/src/moves/source.rs counts only changed pages. A round
ends at `records_to`, so the database is sealed whatever records are still to be sent, and waits for them all.

With --control, it isn't moved.
"""

import sys
import time

from edge_kit import numbers
from harness import finish
from nodes import find
from outages_kit import regions
from pages_kit import enter_own_network, narrow_link_between
from record_kit import in_background, once

enter_own_network()
with regions(2, "--lakes", 1) as c:
    for n in range(20):  # so that the regions' edges are connected
        c.create(f"small-{n}")
        c.manage("POST", f"databases/small-{n}/move", {"region": "eu-west"})
    c.create("acme")
    c.rows("acme", "CREATE TABLE photos (image BLOB)")
    c.rows("acme", f"INSERT INTO photos SELECT randomblob(900) FROM {numbers(100)}")
    edges = find(c, "us-east-1", "us-east-2", "us-east-3")
    narrow_link_between(edges, find(c, "eu-west", "lake"), 2)

    began = last = time.monotonic()
    silence, errors, is_due = 0.0, [], "--control" not in sys.argv
    while time.monotonic() < began + 150:
        if is_due and time.monotonic() > began + 3:
            is_due = not in_background(edges[0], "databases/acme/move", {"region": "eu-west"})
        reply = once(edges[0], "acme", "UPDATE photos SET image = randomblob(900)", timeout=15)
        silence = max(silence, time.monotonic() - last)
        if reply != []:
            errors.append(reply)
        elif silence >= 30:
            break
        else:
            last = time.monotonic()
        time.sleep(0.1)

finish(silence < 30, f"acme took no write for {silence:.0f} s, with the errors {errors}")
