"""A database still can't be mended out of a withdrawn CHECK, if that release also retired the version before it.

It is `stop_database_can_never_leave_a_withdrawn_version` with `--retire-before 2` in place of a stage. Versions 1 and
2 then get VERSION_RETIRED, version 3 gets CONFLICT, and the withdrawn CHECK refuses both the mend and the undo.

Promise: docs/schema-changes.md: `schema mend` "speaks the earlier version, whose clients may write what the CHECKs of
either version allow".

Cause: `version_to_mend_in` in crates/control/src/stages.rs names no version if the earlier one is retired, and
`withdrawn_checks::relax` applies only to older clients' lenses.

With --control nothing is retired. A refused withdrawal passes.
"""

from harness import Failure, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

STATUS = "status TEXT NOT NULL"
SCHEMA = f"CREATE TABLE jobs(id INTEGER PRIMARY KEY, {STATUS} CHECK (status IN ('open', 'done')))"
RELEASE = f"""ALTER TABLE jobs ALTER COLUMN status TO {STATUS};
UPDATE jobs SET status = 'closed' WHERE status = 'done';
ALTER TABLE jobs ALTER COLUMN status TO {STATUS} CHECK (status IN ('open', 'closed'));"""

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 'open'), (2, 'done')")
    shop.publish(RELEASE, retire_before=None if IS_CONTROL else 2)
    assert shop.upgrades("acme")
    try:
        shop.withdraw()
    except Failure as failure:
        finish(failure.status in (400, 409), f"the withdrawal was refused: {failure}")
    shop.upgrades("acme")
    mend = c.cli("schema", "mend", "acme", "UPDATE jobs SET status = 'done' WHERE id = 2")
    c.cli("db", "restore", "acme", "--undo-upgrade", 2)
    finish(shop.upgrades("acme"), f"the mend said: {(mend.stdout + mend.stderr).strip()}")
