"""Adding a stored column that reads another fails, if that one's formula needs JSON that is text by now."""

from harness import finish
from schemas_kit import workspace

FIRST = """CREATE TABLE events(id INTEGER PRIMARY KEY, body, tag TEXT,
    keyed AS (json_object(json_object('b', body) ->> '$.b.k', 1)) STORED)"""

with workspace(FIRST) as w:
    w.write("""INSERT INTO events(body, tag) VALUES (json('{"k":"n"}'), 'ab')""")
    w.publish("ALTER TABLE events ADD size AS (length(keyed)) STORED")
    got = w.attempt("SELECT keyed FROM events", 2)
    finish(got == [['{"n":1}']], f"expected the stored value under version 2, got {got}")
