"""After an update from 0.2.0, an erasure lists none of the forks that were made before, and doesn't say that it can't.

ER5: the preview of an erasure shows the database's forks, which is the only way to find the copies that
must be erased too. The catalog's step that makes the table `forks` fills it from the audit trail, which
0.2.0 didn't have. `plan_erasure` in crates/control/src/erasure.rs then gives that list as whole, and neither
the manual nor the changelog warns of it.

The preview must name the fork, or say something of forks. With --control, it is made after the update.
"""

from harness import BINARY, finish
from operator_kit import CONTROL, JOBS, release, site

FORK = ["db", "create", "acme-copy", "--region", "us-east", "--from", "acme"]

with site({"us-east": 3}, binary=release("0.2.0")) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'personal')")
    s.lake("SELECT 1")
    if not CONTROL:
        s.must(*FORK)
    s.stop()
    s.binary = BINARY
    s.start()
    s.settle()
    if CONTROL:
        s.must(*FORK)

    preview, rows = s.cli("db", "erase", "acme")[1], s.rows("acme-copy", "SELECT note FROM jobs")
    finish(
        "fork" in preview.lower(),
        f"acme-copy has {rows}, and the preview says: {' '.join(preview.split())}",
    )
