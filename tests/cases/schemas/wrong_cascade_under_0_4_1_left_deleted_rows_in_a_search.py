"""Older clients find the entries of rows that a newer client's cascade deleted under Tidewater 0.4.1.

Each app has one kind of index, a database in which a cascade skipped its trigger, and a sound one.
"""

# With --write, and TIDEWATER naming a build of 0.4.1, this writes its fixture.

import sys
import tempfile
from pathlib import Path

from harness import Cluster, Failure, cluster, finish, now, patiently
from known_kit import pack_release, unpack_release

FIXTURE = "cascaded/0.4.1"
OPTIONS = ("--retention", "1000y", "--lakes", 1)
ADD = "INSERT INTO search(rowid, body) VALUES (new.id, new.body)"
DELETE = "DELETE FROM search WHERE rowid = old.id"
COMMAND = "INSERT INTO search(search, rowid, body) VALUES ('delete', old.id, old.body)"
MATCH = "SELECT rowid FROM search WHERE search MATCH 'valve'"
PRUNE = ["DELETE FROM search WHERE rowid NOT IN (SELECT id FROM notes)"]
REBUILD = ["INSERT INTO search(search) VALUES ('rebuild')"]
REFILL = [
    "INSERT INTO search(search) VALUES ('delete-all')",
    "INSERT INTO search(rowid, body) SELECT id, body FROM notes",
]
# Each has its module, what its two triggers do, a search for the second note, and what mends it.
APPS = {
    "own": ("fts5(body)", ADD, DELETE, "SELECT id FROM found", PRUNE),
    "external": ("fts5(body, content=notes, content_rowid=id)", ADD, COMMAND, MATCH, REBUILD),
    "contentless": (
        "fts5(body, content='')",
        ADD,
        COMMAND,
        "SELECT 1 FROM search('valve')",
        REFILL,
    ),
    "fts4": ("fts4(body)", ADD, DELETE, MATCH, PRUNE),
    "rtree": (
        "rtree(id, low, high)",
        "INSERT INTO search VALUES (new.id, length(new.body), length(new.body))",
        DELETE,
        "SELECT id FROM search WHERE low = 5",
        PRUNE,
    ),
    "withdrawn": ("fts5(body)", ADD, DELETE, MATCH, PRUNE),
}
SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY);
CREATE TABLE notes(id INTEGER PRIMARY KEY, job REFERENCES jobs ON DELETE CASCADE, body);
CREATE VIRTUAL TABLE search USING {};
CREATE TRIGGER added AFTER INSERT ON notes BEGIN {}; END;
CREATE TRIGGER removed AFTER DELETE ON notes BEGIN {}; END;"""
VIEW = "CREATE VIEW found AS SELECT rowid AS id FROM search('valve');"
TOTAL = """CREATE TABLE jobs(id INTEGER PRIMARY KEY); CREATE TABLE counts(notes);
INSERT INTO counts VALUES (0);
CREATE TABLE notes(id INTEGER PRIMARY KEY, job REFERENCES jobs ON DELETE CASCADE, body);
CREATE TRIGGER added AFTER INSERT ON notes BEGIN UPDATE counts SET notes = notes + 1; END;
CREATE TRIGGER removed AFTER DELETE ON notes BEGIN UPDATE counts SET notes = notes - 1; END;"""


def fill(c: Cluster) -> None:
    schemas = {app: SCHEMA.format(*parts) + VIEW * (app == "own") for app, parts in APPS.items()}
    for app, schema in (schemas | {"total": TOTAL}).items():
        c.publish(app, 1, schema)
        for db in f"{app}-stale", f"{app}-sound":
            c.create(db, app)
            c.rows(db, "INSERT INTO jobs VALUES (1), (2), (3)")
            c.rows(db, "INSERT INTO notes VALUES (1, 1, 'pump'), (2, 2, 'valve')")
        c.publish(app, 2, "DROP TABLE notes")
        c.rows(f"{app}-stale/schema/2", "DELETE FROM jobs WHERE id = 2")
        c.rows(f"{app}-sound/schema/2", "DELETE FROM jobs WHERE id = 3")
    # This note takes the rowid of the stale entry.
    c.rows("contentless-stale/schema/1", "INSERT INTO notes(job, body) VALUES (1, 'tank')")
    c.manage("POST", "apps/withdrawn/rollout", {"withdraw": True})
    c.manage("PUT", "apps/withdrawn/versions/4", {"sql": "", "retire_before": 4})
    c.lake("own", "SELECT 1")


def client_of(app: str, db: str) -> str:
    return db if app == "withdrawn" else f"{db}/schema/1"


def is_refused(c: Cluster, path: str, search: str) -> None:
    try:
        found = c.rows(path, search)
    except Failure as failure:
        assert "PRAGMA trust_search_indexes" in failure.message, failure
    else:
        finish(False, f"a search of {path} gave {found}, though that note is deleted")


def check(c: Cluster) -> None:
    for app, (*_, search, _) in APPS.items():
        stale, sound = (client_of(app, f"{app}-{state}") for state in ("stale", "sound"))
        is_refused(c, stale, search)
        assert len(c.rows(sound, search)) == 1, app
        assert c.rows(sound, "SELECT body FROM notes") == [["pump"], ["valve"]], app
        # Its triggers go on keeping the index.
        c.rows(stale, "INSERT INTO notes VALUES (9, 1, 'drain')")
        c.rows(stale, "DELETE FROM notes WHERE id = 9")
    # A client that lacks the table has the index as SQLite leaves it after a drop.
    assert c.rows("fts4-stale/schema/2", MATCH) == [[2]]


with tempfile.TemporaryDirectory() as scratch:
    folder = Path(scratch, "cluster")
    if "--write" in sys.argv:
        with cluster(*OPTIONS, folder=folder) as c:
            fill(c)
        pack_release(FIXTURE, folder)
        finish(True, "the fixture is written")
    unpack_release(FIXTURE, folder)
    with cluster(*OPTIONS, folder=folder) as c:
        check(c)
        patiently(lambda: c.manage("POST", "cluster/finalize", {}), 30)
        check(c)
        before = now()
        fork = c.cli("db", "create", "fork", "--region", c.region, "--from", "fts4-stale")
        assert fork.returncode == 0, fork
        is_refused(c, "fork/schema/1", MATCH)
        for app, (*_, search, mends) in APPS.items():
            stale = client_of(app, f"{app}-stale")
            for sql in [*mends, "PRAGMA trust_search_indexes"]:
                c.rows(stale, sql)
            assert c.rows(stale, search) == [], app
        restore = c.cli("db", "restore", "fts4-stale", before)
        assert restore.returncode == 0, restore
        is_refused(c, "fts4-stale/schema/1", MATCH)
finish(True, "no search found a deleted row")
