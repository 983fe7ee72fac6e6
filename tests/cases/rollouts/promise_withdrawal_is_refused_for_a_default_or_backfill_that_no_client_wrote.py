"""A withdrawal is refused for writes that no client made: after DEFAULT CURRENT_TIMESTAMP, or a backfill beside a search index.

Promise: 'A default or a backfill alone needs no option' (docs/schema-changes.md), and errors have a true cause (E2).

Cause: written_by in crates/engine/src/upgrade/additions.rs compares with added_default, which a computed default never
equals.

`--control` leaves out the inserts.
"""

import sys
import time

from harness import cluster, finish

IS_CONTROL = "--control" in sys.argv


with cluster() as c:
    RELEASES = {
        "stamp": "ALTER TABLE jobs ADD COLUMN made TEXT DEFAULT CURRENT_TIMESTAMP",
        "search": """ALTER TABLE jobs ADD COLUMN size INT; UPDATE jobs SET size = length(title);
        CREATE VIRTUAL TABLE s USING fts5(title, content=jobs, content_rowid=id);
        CREATE TRIGGER added AFTER INSERT ON jobs BEGIN INSERT INTO s(rowid, title) VALUES (new.id, new.title); END""",
    }
    refused = []
    for app, sql in RELEASES.items():
        c.publish(
            app,
            1,
            "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT); INSERT INTO jobs VALUES (1, 'a')",
        )
        c.create(app, app)
        c.publish(app, 2, sql)
        c.rows(f"{app}/schema/2", "SELECT * FROM jobs")
        if not IS_CONTROL:
            time.sleep(1.5)
            c.rows(f"{app}/schema/{2 if app == 'stamp' else 1}", "INSERT INTO jobs(id) VALUES (2)")
        done = c.cli("schema", "rollout", app, "--withdraw")
        refused += [done.stderr.strip()[:135]] if done.returncode else []
    finish(not refused, "; ".join(refused) or "both were withdrawn")
