"""A database that took a withdrawn release which renamed a checked value can't be mended, undone or restored.

Version 2 renames the status 'done' to 'closed', in the rows and in the CHECK. After its withdrawal the rows break
the CHECK that returns, so the database stays on version 2. There the withdrawn CHECK refuses `schema mend`, the undo
and a restore, which all write 'done'. A later release that sets the value back fails before its UPDATE runs.
Meanwhile version 2 gets VERSION_RETIRED, later ones get CONFLICT, and version 1 can't mark a job as done. What is
left is to overwrite the statuses with a wrong value, to fork and lose later writes, or to drop the whole app's CHECK.

Promise: ST4 and ST5, and docs/schema-changes.md: such a database "is listed as a failed upgrade. `schema mend` then
speaks the earlier version". A version that couldn't be withdrawn "can't be staged".

Cause: `version_to_mend_in` in crates/control/src/stages.rs only picks the earlier version's names. Mends and
restores must commit under the withdrawn version's constraints, and the withdrawal is a separate, later record.

With --control version 2 also allows 'done'. A refusal to stage it passes.
"""

from harness import cluster, finish, until
from rollouts_kit import IS_CONTROL, Shop, moment

STATUS = "status TEXT NOT NULL"
ALLOWED = "'open', 'closed'" + (", 'done'" if IS_CONTROL else "")
RELEASE = f"""ALTER TABLE jobs ALTER COLUMN status TO {STATUS};
UPDATE jobs SET status = 'closed' WHERE status = 'done';
ALTER TABLE jobs ALTER COLUMN status TO {STATUS} CHECK (status IN ({ALLOWED}));"""
BACK = "UPDATE jobs SET status = 'done' WHERE status = 'closed'"

with cluster() as c:
    schema = (
        f"CREATE TABLE jobs(id INTEGER PRIMARY KEY, {STATUS} CHECK (status IN ('open', 'done')))"
    )
    shop = Shop(c, schema, "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 'open'), (2, 'done')")
    before = moment()
    shop.publish_or_pass(RELEASE, ["acme"])
    assert shop.upgrades("acme")
    shop.withdraw()
    shop.upgrades("acme")

    def is_free() -> bool:
        c.rows("acme", "SELECT 1")
        return shop.version("acme") > 2

    said = []
    for words in [
        ("schema", "mend", "acme", BACK),
        ("db", "restore", "acme", "--undo-upgrade", 2),
        ("db", "restore", "acme", before, "--without-release", 2, "--with-release", 3),
    ]:
        done = c.cli(*words)
        if until(is_free, 5):
            finish(True, f"{words} freed it")
        said.append(" ".join((done.stdout + done.stderr).replace("─", "").split())[:220])
    shop.publish(BACK)
    holds = until(is_free, 10)
finish(
    holds, f"a later release freed acme: {holds}. The mend, the undo and the restore said {said}"
)
