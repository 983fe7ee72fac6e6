"""Adding a stored column fails the upgrade, as a kept stored column's formula is run on JSON that is text by now."""

# V3, V5. The control adds an ordinary column.

import sys

from harness import finish
from schemas_kit import workspace

FIRST = """CREATE TABLE events(id INTEGER PRIMARY KEY, body, tag TEXT,
    keyed AS (json_object(json_object('b', body) ->> '$.b.k', 1)) STORED)"""

with workspace(FIRST) as w:
    w.write("""INSERT INTO events(body, tag) VALUES (json('{"k":"n"}'), 'ab')""")
    w.publish(
        "ALTER TABLE events ADD size"
        + ("" if "--control" in sys.argv else " AS (length(tag)) STORED")
    )
    got = w.attempt("SELECT keyed FROM events", 2)
    finish(got == [['{"n":1}']], f"expected the stored value under version 2, got {got}")
