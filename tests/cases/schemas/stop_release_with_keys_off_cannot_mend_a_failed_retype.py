"""A database can't upgrade past a failed release that retypes a key, though the next one mends it with keys off."""

import time

from harness import cluster, finish
from schemas_kit import Workspace

FIRST = "CREATE TABLE sites(id TEXT PRIMARY KEY); CREATE TABLE jobs(site TEXT REFERENCES sites, n)"
RETYPE = "ALTER TABLE jobs ALTER COLUMN site TO site INTEGER REFERENCES sites;"
READ = "SELECT n FROM jobs WHERE site = 'b'"
# The key of a site, what else the retype's release does, and the mend.
STORIES = {
    "index": ("7", "CREATE UNIQUE INDEX by_n ON jobs(n)", "DROP INDEX by_n"),
    "orphans": ("007", "", "DELETE FROM jobs WHERE site = 7; DELETE FROM sites WHERE id = 'b'"),
}

with cluster() as c:
    wrong = []
    for name, (key, more, mend) in STORIES.items():
        w = Workspace(c, FIRST, name)
        w.write(
            f"INSERT INTO sites VALUES ('{key}'), ('b')", "INSERT INTO jobs SELECT id, 1 FROM sites"
        )
        w.publish(RETYPE + more)
        assert "CONFLICT" in w.attempt(READ, 2)
        w.publish(f"PRAGMA foreign_keys = OFF; {mend}")
        # A failed upgrade is tried again only after a pause.
        deadline = time.monotonic() + 60
        while isinstance(got := w.attempt(READ, 3), str) and time.monotonic() < deadline:
            time.sleep(0.5)
        if got != [[1]]:
            wrong.append(f"{name}: {got}")
    finish(not wrong, " ".join(wrong))
