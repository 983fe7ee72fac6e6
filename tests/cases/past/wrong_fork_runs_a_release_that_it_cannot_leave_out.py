"""A fork with `--without-release 2` succeeds, and has the release's damage, if that release can't be left out."""

# A restore is refused there, as the README says. The control fills the scratch table without a trigger.

import sys

from harness import finish
from schemas_kit import workspace

BY_TRIGGER = """CREATE TRIGGER keep AFTER UPDATE ON jobs BEGIN INSERT INTO kept VALUES (new.title); END;
    UPDATE jobs SET cost = 0; DROP TRIGGER keep;"""
PLAINLY = "INSERT INTO kept SELECT title FROM jobs; UPDATE jobs SET cost = 0;"
RELEASE = f"""CREATE TABLE kept(title); {PLAINLY if "--control" in sys.argv else BY_TRIGGER}
    CREATE VIRTUAL TABLE docs USING fts5(title);
    INSERT INTO docs SELECT title FROM kept; DROP TABLE kept;"""

with workspace("CREATE TABLE jobs(title, cost);") as w:
    w.write("INSERT INTO jobs VALUES ('boiler', 40)")
    then = w.moment()
    w.publish(RELEASE)
    words = ["db", "create", "copy", "--region", w.c.region, "--from", f"acme@{then}"]
    done = w.c.cli(*words, "--without-release", 2)
    said = " ".join((done.stdout + done.stderr).split())
    if done.returncode:
        finish(True, said)
    got = w.c.rows("copy", "SELECT cost FROM jobs")
    finish(got == [[40]], f"expected the cost or a refusal, got {got} after: {said}")
