"""After a release that refilled a table is withdrawn, `--only-deleted` gives old rows' children to the new rows.

Version 2 replaces the tags, so its cascade deletes the jobs' links, and the new tags get the old ones' ids. After
the withdrawal, the restore brings back the links but not their tags. The job that was 'urgent' is now 'cancelled'.

Promise: docs/support.md: "An old row's children never go to a newer row."

Cause: `Refills::find` in crates/history/src/routes/restore/refills.rs looks only at `without_releases`. A withdrawn
release is left out too, and isn't among those.

With --control the release stays, and the restore leaves it out by `--without-release`. A refusal passes.
"""

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop, moment

SCHEMA = """CREATE TABLE tags(id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE links(job INTEGER PRIMARY KEY, tag INTEGER REFERENCES tags ON DELETE CASCADE);"""
TAGGED = "SELECT job, name FROM links JOIN tags ON id = tag"

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO tags VALUES (1, 'urgent'), (2, 'paid')")
    shop.write("acme", "INSERT INTO links VALUES (10, 1), (20, 2)")
    had, before = c.rows("acme", TAGGED), moment()
    shop.publish(
        "DELETE FROM tags; INSERT INTO tags(name) VALUES ('cancelled'), ('unpaid')", ["acme"]
    )
    assert shop.upgrades("acme")
    if not IS_CONTROL:
        shop.withdraw()
    options = ["--without-release", 2] if IS_CONTROL else []
    done = c.cli("db", "restore", "acme", before, "--only-deleted", *options)
    assert done.returncode == 0 or "CONFLICT" in done.stderr, done.stderr
    has = c.rows("acme", TAGGED)
finish(all(it in had for it in has), f"the jobs had the tags {had}, and now have {has}")
