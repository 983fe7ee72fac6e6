"""`--table` gives a row to a stranger, if a release seeded a parent row and pointed rows at it.

The release inserts the technician "Unassigned" and gives it the jobs that have none. In the replay it gets id 2,
which at the home is Bob's, who was added after the moment. A deleted job comes back as Bob's, with no warning.

Promise: C5: a narrow restore that would not be exact is refused.

Cause: `Both::differ` in crates/history/src/replays.rs takes `[None, Some]` for a row that differed before the
release, though the release inserted ours. `differs_together` runs only for `only_deleted`.

With --control Bob is not added. A refusal passes.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop, moment

SCHEMA: str = """CREATE TABLE techs(id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT, tech INTEGER REFERENCES techs);"""
SEED: str = """INSERT INTO techs(name) VALUES ('Unassigned');
UPDATE jobs SET tech = (SELECT id FROM techs WHERE name = 'Unassigned') WHERE tech IS NULL;"""

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write(
        "acme",
        "INSERT INTO techs VALUES (1, 'Ann')",
        "INSERT INTO jobs VALUES (1, 'Pump', 1), (2, 'Valve', NULL)",
    )
    before = moment()
    shop.write("acme", "DELETE FROM jobs WHERE id = 2")
    if not IS_CONTROL:
        shop.write("acme", "INSERT INTO techs(name) VALUES ('Bob')")
    shop.publish(SEED)
    assert shop.upgrades("acme")
    done = c.cli("db", "restore", "acme", before, "--table", "jobs")
    assert done.returncode == 0 or "CONFLICT" in done.stderr, done.stderr
    rows: Rows = c.rows("acme", "SELECT title, name FROM jobs JOIN techs t ON t.id = tech")
finish(["Valve", "Bob"] not in rows, f"the valve was never Bob's, and the jobs are {rows}")
