"""`--without-release` puts old values into a replaced column though they break its foreign key."""

# C5. It must be refused if they don't fit. The control's new column has a CHECK in place of the key.

import sys

from harness import cluster, finish, now

CONTROL = "--control" in sys.argv
RULE = "CHECK (site > 100)" if CONTROL else "REFERENCES sites"
RELEASE = f"ALTER TABLE jobs DROP COLUMN site; ALTER TABLE jobs ADD COLUMN site INT {RULE};"

with cluster() as c:
    c.publish(
        "field",
        1,
        "CREATE TABLE sites(id INTEGER PRIMARY KEY); CREATE TABLE jobs(id INTEGER PRIMARY KEY, site TEXT);",
    )
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, '007')")
    then = now()
    c.manage("PUT", "apps/field/versions/2", {"sql": RELEASE, "retire_before": 2})
    c.rows("acme", "SELECT 1")
    done = c.cli("db", "restore", "acme", then, "--without-release", 2)
    said = " ".join((done.stdout.strip() or done.stderr.strip().splitlines()[-1]).split())
    is_refused, rows = (
        "CONFLICT" in said,
        c.rows("acme", "SELECT site, parent FROM jobs, pragma_foreign_key_check"),
    )
    finish(rows == [], f"got {rows}, and the restore said {said[:170]!r}")
