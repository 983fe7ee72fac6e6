"""Withdrawing a release drops what clients wrote to the columns and tables that it added, and doesn't ask for `--abandon-writes`.

It must ask for just those that clients wrote, and not for what the migration or a default filled.
"""

import re

from harness import cluster, finish

RELEASE = """ALTER TABLE jobs ADD COLUMN note TEXT;
ALTER TABLE jobs ADD COLUMN urgent INTEGER NOT NULL DEFAULT 0;
CREATE TABLE tags(name TEXT)"""
BACKFILL = "ALTER TABLE jobs ADD COLUMN cents INTEGER; UPDATE jobs SET cents = price * 100"
SEED = "CREATE TABLE units(name TEXT); INSERT INTO units VALUES ('metre')"
PLAIN = ["INSERT INTO jobs(price) VALUES (6)", "UPDATE jobs SET price = 7"]

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price INTEGER)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 5)")
    rounds = [
        (RELEASE, ["UPDATE jobs SET note = 'the key is under the mat'"], ["jobs.note"]),
        (RELEASE, PLAIN, []),
        (
            RELEASE,
            ["INSERT INTO tags VALUES ('red')", "UPDATE jobs SET urgent = 1"],
            ["jobs.urgent", "tags"],
        ),
        (RELEASE, ["INSERT INTO tags VALUES ('red')", "DELETE FROM tags"], []),
        (BACKFILL, PLAIN, []),
        (BACKFILL, ["UPDATE jobs SET cents = 750"], ["jobs.cents"]),
        (SEED, PLAIN, []),
        (SEED, ["UPDATE units SET name = 'meter'"], ["units"]),
    ]
    for at, (sql, writes, wanted) in enumerate(rounds):
        version = 2 + 2 * at
        c.publish("field", version, sql)
        for write in writes:
            c.rows(f"acme/schema/{version}", write)
        done = c.cli("schema", "rollout", "field", "--withdraw")
        if (asked := re.findall(r"--abandon-writes (\S+)", done.stderr)) != wanted:
            finish(False, f"after {writes}, it asked for {asked}: {done.stderr or done.stdout}")
        options = [word for name in asked for word in ["--abandon-writes", name]]
        c.cli("schema", "rollout", "field", "--withdraw", *options).check_returncode()
        c.rows(f"acme/schema/{version + 1}", "SELECT * FROM jobs")
    finish(True, "each withdrawal asked for what clients had written")
