"""After a file and its copy were both withdrawn, a folder that keeps only the copy can't be published.

Promise: a withdrawn file may be kept or deleted, and a later one added (docs/schema-changes.md).
Cause: `renumber` in crates/cli/src/withdrawn.rs compares the file's name only with the
first withdrawn version that has its SQL. 0.4.0 passes. With --control the first file stays.
"""

import sys

from harness import cluster, finish
from stages_kit import Team

DUE = "ALTER TABLE jobs ADD due;"

with cluster() as c:
    team = Team(c, ["acme"])
    for name in ("2_due.sql", "3_due_again.sql"):
        team.publish(name, DUE, "--stage", "acme")
        team.rollout("--withdraw")
    if "--control" not in sys.argv:
        (team.folder / "2_due.sql").unlink()
    finish(True, team.publish("4_note.sql", "ALTER TABLE jobs ADD note;"))
