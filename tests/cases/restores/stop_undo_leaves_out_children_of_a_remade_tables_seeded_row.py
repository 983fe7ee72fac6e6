"""An undo of remade tables leaves out the children of a seeded row that a client had renamed.

It puts that row back as it was, and yet says of each child that the row it refers to is gone.
Promise: ST7, and E2 for the cause.
Cause: `Work::new` counts the id as reused, since the release's seed differs from the old row.
With --control no client renames the seeded row.
"""

from doubts_kit import insist
from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

SCHEMA: str = """CREATE TABLE teams(id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, team INT REFERENCES teams(id));
INSERT INTO teams VALUES (1, 'My team');"""

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 1), (2, 1), (3, 1)")
    if not IS_CONTROL:
        shop.write("acme", "UPDATE teams SET name = 'Plumbers'")
    shop.publish("DROP TABLE jobs; DROP TABLE teams;" + SCHEMA)
    assert shop.upgrades("acme")
    first = insist(c, "acme", "--undo-upgrade", 2, option="--accept later:2")
    again = c.cli("db", "restore", "acme", "--undo-upgrade", 2)
    teams: Rows = c.rows("acme", "SELECT * FROM teams")
    jobs: Rows = c.rows("acme", "SELECT count(*) FROM jobs")
said: str = " ".join((first + again.stderr).replace("─", "").split())
finish(jobs == [[3]], f"expected 3 jobs, got {jobs} beside {teams} after two undos: {said}")
