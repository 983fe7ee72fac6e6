"""A column's drop is still refused after a release has retired the old clients and copied every row again.

schema-changes.md: the move is refused "until a release copies every row again", and "clients of the version that made
the copy know both, and must keep them in step themselves". Version 3 does that, but the drop in version 4 now blames
version 2, which made the copy. So add / backfill / drop in three releases (Rails, Django) always needs --abandon-writes.
0.4.1 accepts it. The control copies again in the file that drops.
"""

import sys

from harness import Failure, cluster, finish

COPY, DROP = "UPDATE users SET email = mail;", "ALTER TABLE users DROP COLUMN mail;"
with cluster("--lakes", 1) as c:
    c.publish("app", 1, "CREATE TABLE users(id INTEGER PRIMARY KEY, mail TEXT);")
    c.publish("app", 2, "ALTER TABLE users ADD COLUMN email TEXT;" + COPY)
    c.manage("PUT", "apps/app/versions/3", {"sql": COPY, "retire_before": 2})
    try:
        sql = COPY + DROP if "--control" in sys.argv else DROP
        c.manage("PUT", "apps/app/versions/4", {"sql": sql, "retire_before": 4})
    except Failure as failure:
        finish(False, f"refused: {failure}")
finish(True, "accepted")
