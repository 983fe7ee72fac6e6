"""A release that drops and remakes a parent table under another sync rule is accepted, and older phones then can't sync any table.

Promises: old versions work until they are retired (V1), and if a new table takes a dropped one's name, "the old one keeps that rule only
where it shares no more than before" (sync.md). That should cost older phones this table. But the old child keeps its rule, whose
parent now has none, so every `sync()` of version 1 fails with "update the app", and it gets no more rows of the untouched `notes`.

A refusal of the release is accepted. With --control the new `jobs` has the same rule as the old.
"""

from caveats_kit import CONTROL, UsersPhone
from harness import Failure, cluster, finish

TABLES = "CREATE TABLE jobs(id TEXT PRIMARY KEY, tech TEXT, lead TEXT); CREATE TABLE visits(id TEXT PRIMARY KEY, job TEXT REFERENCES jobs(id));"
RULES = "PRAGMA sync = 'jobs by {}'; PRAGMA sync = 'visits by job in jobs';"

with cluster("--lakes", 1, "--auth") as c:
    c.publish(
        "field",
        1,
        TABLES
        + "CREATE TABLE notes(id TEXT PRIMARY KEY); PRAGMA sync = 'notes whole';"
        + RULES.format("tech"),
    )
    c.create("acme", "field")
    phone = UsersPhone(c, "ann", 1)
    assert phone.run("sync") == []
    remake = (
        "DROP TABLE visits; DROP TABLE jobs;" + TABLES + RULES.format("tech" if CONTROL else "lead")
    )
    try:
        c.abandoning("PUT", "apps/field/versions/2", {"sql": remake})
    except Failure as failure:
        finish(failure.is_clear_refusal, f"the release was refused: {failure}")
    c.rows("acme", "INSERT INTO notes VALUES ('new')")
    said, notes = phone.run("sync"), phone.run("SELECT id FROM notes")
    finish(
        notes == [["new"]],
        f"expected the older phone to get the new note. It has {notes}, and sync() gave {said!r}",
    )
