"""A fork across a backfill gets UNAVAILABLE, if an own table with a foreign key has 2,000 columns."""

# C1, E2. So does a restore. The control has 1,999.

import sys

from harness import Failure, call, cluster, finish, now

COLUMNS = ", ".join(f"c{n}" for n in range(1998 if "--control" in sys.argv else 1999))

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'boiler')")
    c.rows("acme", f"CREATE TABLE answers(job REFERENCES jobs, {COLUMNS})")
    then = now()
    c.publish("field", 2, "ALTER TABLE jobs ADD COLUMN up; UPDATE jobs SET up = upper(title);")
    c.rows(f"acme/at/{then}", "SELECT count(*) FROM jobs")
    body = {"name": "copy", "region": c.region, "at": then}
    try:
        call("POST", f"{c.url}/v1/history/acme/fork", body, c.token)
    except Failure as failure:
        finish(False, f"the fork got {failure}")
    finish(True, "it was forked")
