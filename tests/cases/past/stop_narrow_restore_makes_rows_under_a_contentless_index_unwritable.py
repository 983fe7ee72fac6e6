"""Rows that `--table` or `--only-deleted` bring back beside a contentless index get SQLITE_CORRUPT."""

# C2, C5. The triggers then delete entries that the index lacks. The control's has content=jobs.

import sys

from harness import Failure, cluster, finish, now

CONTENT = "jobs" if "--control" in sys.argv else ""
ADD = "INSERT INTO search(rowid, title) VALUES (new.id, new.title);"
REMOVE = "INSERT INTO search(search, rowid, title) VALUES ('delete', old.id, old.title);"

with cluster() as c:
    c.publish(
        "field",
        1,
        f"""CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);
        CREATE VIRTUAL TABLE search USING fts5(title, content='{CONTENT}');
        CREATE TRIGGER i AFTER INSERT ON jobs BEGIN {ADD} END;
        CREATE TRIGGER d AFTER DELETE ON jobs BEGIN {REMOVE} END;
        CREATE TRIGGER u AFTER UPDATE ON jobs BEGIN {REMOVE} {ADD} END;""",
    )
    seen = {}
    for db, options in {"table": ["--table", "jobs"], "deleted": ["--only-deleted"]}.items():
        c.create(db, "field")
        c.rows(db, "INSERT INTO jobs VALUES (1, 'boiler'), (2, 'roof')")
        then = now()
        c.rows(db, "DELETE FROM jobs")
        if c.cli("db", "restore", db, then, *options).returncode:
            continue  # a refusal does no harm
        try:
            c.rows(db, "UPDATE jobs SET title = 'drain' WHERE id = 1")
        except Failure as failure:
            seen[" ".join(options)] = str(failure)
    finish(not seen, f"updates of a restored row that failed: {seen}")
