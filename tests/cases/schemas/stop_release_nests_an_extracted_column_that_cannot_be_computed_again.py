"""Adding a stored column that nests another fails, if only that one's formula can tell whether it is JSON, and fails by now."""

from harness import finish
from schemas_kit import workspace

FIRST = """CREATE TABLE events(body,
    keyed AS (json_extract(json_object(json_object('b', body) ->> '$.b.k', 1), '$')) STORED)"""

with workspace(FIRST) as w:
    w.write("""INSERT INTO events VALUES (json('{"k":"n"}'))""")
    w.publish("ALTER TABLE events ADD more AS (json_array(keyed)) STORED")
    got = w.attempt("SELECT more FROM events", 2)
    finish(got == [['[{"n":1}]']], f"expected the nested value under version 2, got {got}")
