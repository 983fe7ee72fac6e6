"""A stored column that a release adds takes a kept column's NULL for JSON."""

import sys

from harness import finish
from schemas_kit import workspace

BODY, WANTED = ("'{}'", 74) if "--control" in sys.argv else ("NULL", 0)

with workspace("CREATE TABLE events(body, kept AS (json(body)) STORED)") as w:
    w.write(f"INSERT INTO events VALUES ({BODY})")
    w.publish("ALTER TABLE events ADD kind AS (subtype(kept)) STORED")
    got = w.rows("SELECT kind FROM events", 2)
    finish(got == [[WANTED]], f"expected {WANTED}, as in SQLite, got {got}")
