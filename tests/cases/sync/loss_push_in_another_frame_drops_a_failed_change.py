"""A push that opens with BEGIN, and not BEGIN IMMEDIATE, commits its cursor though a change failed.

The listed clients don't send this. It is their own push with that one word left out, as another
version might send it. This is the known bug KB8.

Promise: docs/live.md, "A push applies wholly and once" (Y1).

Cause: crates/sync/src/push.rs, `Push::rewrite` guards one exact frame, and lets any other batch write
the table of cursors.
"""

import json
from contextlib import suppress

from harness import Failure, call, cluster, finish
from streams_kit import CONTROL, logged_states, phone_on_a_link

CURSOR = "SELECT pull_gen, change_id FROM turso_sync_last_change_id"

with cluster() as c:
    phone, link = phone_on_a_link(c)
    c.publish(
        "field", 2, "ALTER TABLE jobs ALTER COLUMN state TO state TEXT CHECK (state <> 'lost');"
    )
    before, caught = c.rows("acme/schema/2", CURSOR), []
    link.carry = lambda path, body, deliver: (
        caught.append((path, body)) if b"COMMIT" in body else deliver()
    )
    assert phone.run("UPDATE jobs SET state = iif(id = 1, 'done', 'lost')", "push")

    path, body = caught[0]
    with suppress(Failure):
        call(
            "POST",
            c.url + path,
            json.loads(body if CONTROL else body.replace(b" IMMEDIATE", b"")),
            None,
        )
    states, after = logged_states(c), c.rows("acme", CURSOR)
    finish(
        (states, after) == ([], before),
        f"one of two changes broke a CHECK. The home took {states}, and the cursor went from {before} to {after}",
    )
