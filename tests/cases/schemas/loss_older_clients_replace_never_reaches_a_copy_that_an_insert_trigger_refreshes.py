"""An older client's REPLACE no longer reaches a newer copy that an insert's trigger refreshes by an upsert, or by DELETE and INSERT.

Promise: an insert's trigger still fires if 'it only refreshes a search index or a copy that no update's trigger keeps
up' (docs/schema-changes.md).

Cause: only INSERT OR REPLACE counted as a refresh (crates/schema/src/lens/saves/steps.rs), so a save left the other
triggers out.

`--control` spells both triggers with INSERT OR REPLACE.
"""

import sys

from harness import cluster, finish

IS_CONTROL = "--control" in sys.argv


with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'old')")
    BODIES = {
        "a": "INSERT INTO a VALUES (new.id, new.title) ON CONFLICT(id) DO UPDATE SET title = excluded.title",
        "b": "DELETE FROM b WHERE id = new.id; INSERT INTO b VALUES (new.id, new.title)",
    }
    c.publish(
        "field",
        2,
        "".join(
            f"CREATE TABLE {t}(id INTEGER PRIMARY KEY, title TEXT); INSERT INTO {t} SELECT * FROM jobs;"
            f"CREATE TRIGGER to_{t} AFTER INSERT ON jobs BEGIN "
            f"{f'INSERT OR REPLACE INTO {t} VALUES (new.id, new.title)' if IS_CONTROL else body}; END;"
            for t, body in BODIES.items()
        ),
    )
    c.rows("acme/schema/1", "REPLACE INTO jobs VALUES (1, 'new')")
    got = c.rows("acme/schema/2", "SELECT jobs.title, a.title, b.title FROM jobs, a, b")
    finish(got == [["new"] * 3], f"the original and its two copies have {got}")
