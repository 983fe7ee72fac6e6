"""A restore is refused across ordinary, lossless conversions, such as a backfill with `WHERE cents IS NULL`.

Promise: docs/support.md: a converted column need only "be computed from the old one, and keep its values apart",
or hold each old value whole. The refusal says that values "can't all be found", which is untrue (E2).
Cause: `blurs` in crates/history/src/moves/arrival.rs (730c471b) counts as mixed any conversion whose lineage is
unknown or names the new column itself, and gives up on joined columns if the table has no key.
0.4.0 passes. 819c7a5b has that commit, and fails. With --control each release is the bare UPDATE.
"""

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, moment

ADD: str = "ALTER TABLE jobs ADD cents INTEGER;"
FILL: str = "UPDATE jobs SET cents = cost * 100"
DROP: str = "ALTER TABLE jobs DROP cost;"
TRIALS: dict[str, list[str]] = {
    "where-null": [f"{ADD} {FILL} WHERE cents IS NULL; {DROP}"],
    "two-steps": [
        f"{ADD} UPDATE jobs SET cents = cost; UPDATE jobs SET cents = cents * 100; {DROP}"
    ],
    "expand-contract": [
        f"""{ADD} CREATE TRIGGER sync AFTER UPDATE OF cost ON jobs BEGIN
        UPDATE jobs SET cents = new.cost * 100 WHERE id = new.id; END; {FILL};""",
        f"DROP TRIGGER sync; {DROP}",
    ],
    "sorted-rebuild": [
        """CREATE TABLE next(id INTEGER PRIMARY KEY, title TEXT, cents INTEGER);
        INSERT INTO next SELECT id, title, cost * 100 FROM jobs ORDER BY id;
        DROP TABLE jobs; ALTER TABLE next RENAME TO jobs;"""
    ],
    "do-nothing": [
        f"""CREATE TABLE prices(job INTEGER PRIMARY KEY, cents INTEGER);
        INSERT INTO prices SELECT id, cost * 100 FROM jobs WHERE true ON CONFLICT DO NOTHING; {DROP}"""
    ],
    "keyless": [
        f"ALTER TABLE jobs ADD label; UPDATE jobs SET label = title || ' ' || cost; {DROP}"
    ],
}

refused: list[str] = []
with cluster() as c:
    for name, releases in TRIALS.items():
        key: str = "" if name == "keyless" else "PRIMARY KEY"
        c.publish(name, 1, f"CREATE TABLE jobs(id INTEGER {key}, title TEXT, cost REAL)")
        c.create(name, name)
        c.rows(name, "INSERT INTO jobs VALUES (1, 'a', 1.5), (2, 'b', 2.25), (3, 'c', 7.75)")
        before: str = moment()
        for version, sql in enumerate([f"{ADD} {FILL}; {DROP}"] if IS_CONTROL else releases, 2):
            c.abandoning("PUT", f"apps/{name}/versions/{version}", {"sql": sql})
            c.rows(f"{name}/schema/{version}", "SELECT * FROM jobs")
        c.rows(name, "DELETE FROM jobs WHERE id = 2")
        done = c.cli("db", "restore", name, before)
        if done.returncode != 0:
            assert "can't all be found" in " ".join(done.stderr.split()), done.stderr
            refused.append(name)
finish(not refused, f"restores were refused across these releases: {refused}")
