"""A stage, a withdrawal, an erasure or a resharding of 0.4.0 is lost in an update."""

# With --write, and TIDEWATER naming a build of 0.4.0, this writes its fixture.

import json
import shutil
import sys
import tempfile
from pathlib import Path

from harness import Cluster, Failure, call, cluster, finish, now, until
from known_kit import pack_release, unpack_release
from live_kit import TURSO_JS, Phone

FIXTURE = "staged/0.4.0"
OPTIONS = ("--retention", "1000y", "--set", "lake.erase_seconds=4")
SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, state TEXT);
            CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT);"""


def stage(c: Cluster, version: int, sql: str) -> None:
    release = {"sql": sql, "stage": {"databases": ["early"]}}
    c.manage("PUT", f"apps/field/versions/{version}", release)


def fill(c: Cluster) -> str:
    """Gives a moment within the stage that is withdrawn."""
    c.publish("field", 1, SCHEMA)
    for db in "early", "late", "erased":
        c.create(db, "field")
        c.rows(db, f"INSERT INTO jobs VALUES (1, '{db}')")
    c.lake("field", "SELECT 1")
    assert until(lambda: c.manage("POST", "databases/erased/erase", {"yes": True})["complete"], 120)

    phone = Phone(c, TURSO_JS, "late/schema/1")
    phone.sql("INSERT INTO jobs VALUES (2, 'pushed')")
    phone.push()
    c.rows("late", "UPDATE jobs SET state = 'changed since' WHERE id = 2")
    phone.sql("INSERT INTO jobs VALUES (3, 'unpushed')")
    phone.close()
    shutil.move(phone.folder, c.folder / "phone")

    stage(c, 2, "ALTER TABLE jobs ADD COLUMN rank INT; UPDATE jobs SET rank = 7")
    c.rows("early/schema/2", "INSERT INTO jobs VALUES (2, 'ranked', 8)")
    moment = now()
    c.manage("POST", "apps/field/rollout", {"withdraw": True})
    c.manage("POST", "lake/reshard", {"shards": 16})
    stage(c, 4, "ALTER TABLE jobs ADD COLUMN due INT; UPDATE jobs SET state = upper(state)")
    c.rows("early/schema/4", "UPDATE jobs SET due = id")
    c.lake("field", "SELECT 1")
    return moment


def write(folder: Path) -> None:
    with cluster(*OPTIONS, folder=folder) as c:
        (folder / "moment.json").write_text(json.dumps(fill(c)))
    pack_release(FIXTURE, folder)


def answer(c: Cluster, path: str) -> object:
    try:
        return c.rows(path, "SELECT * FROM jobs", patience=0 if path == "late/schema/4" else 30)
    except Failure as failure:
        return failure.code


def check(c: Cluster) -> None:
    moment = json.loads((c.folder / "moment.json").read_text())
    late = [[1, "late"], [2, "changed since"]]
    c.rows("late", "SELECT 1")
    expected = {
        "late": late,
        "late/schema/4": "NOT_YET",
        "early/schema/4": [[1, "EARLY", 1], [2, "RANKED", 2]],
        "early/schema/2": "VERSION_RETIRED",
        f"early/at/{moment}": [[1, "early", 7], [2, "ranked", 8]],
        f"erased/at/{moment}": "ERASED",
    }
    if (got := {path: answer(c, path) for path in expected}) != expected:
        finish(False, f"expected {expected}, got {got}")
    counts = c.lake("field", "SELECT _db, count(*) FROM jobs GROUP BY 1 ORDER BY 1")
    assert counts == [["early", 2], ["late", 2]], counts
    # `adopt` starts from the home's cursor of the phone that pushed to it.
    asked = {
        "client": json.loads((c.folder.parent / "phone/local.db-info").read_text())[
            "client_unique_id"
        ]
    }
    cursor = call("POST", f"{c.url}/db/late/sync/turso-cursor", asked, c.token)["cursor"]
    assert cursor and cursor["change_id"] > 0, cursor
    assert (verified := c.cli("db", "verify", "--all")).returncode == 0, verified


with tempfile.TemporaryDirectory() as scratch:
    folder = Path(scratch, "cluster")
    if "--write" in sys.argv:
        write(Path(scratch, "written"))
    unpack_release(FIXTURE, folder)
    shutil.move(folder / "phone", scratch)
    with cluster(*OPTIONS, folder=folder) as c:
        check(c)
        c.manage("POST", "cluster/finalize", {})
        check(c)
    finish(True, "it opened whole, before and after finalizing")
