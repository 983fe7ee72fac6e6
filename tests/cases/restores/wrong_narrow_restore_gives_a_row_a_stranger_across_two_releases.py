"""`--only-deleted` and `--table` give a row another customer, if one release fills a lookup table and the next links to it.

That is how Django splits such a change. In the replay Bob gets id 2, which at the home is Cy's. The restore is
applied, and only afterwards prints that release 2 may give out other ids.

Promise: C5, and docs/support.md: it is refused if "the release gives those rows other values than it gave them at
the home".

Cause: `check_wanted` in crates/history/src/routes/restore/mod.rs blocks a release that `differs` only if the
restore writes one of that release's own tables, and not a table that a later one derived from them.

With --control both steps are one release, and the restore is refused. A refusal passes.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop, moment

STEPS: list[str] = [
    """CREATE TABLE customers(id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT);
    INSERT INTO customers(name) SELECT DISTINCT customer FROM jobs;""",
    """ALTER TABLE jobs ADD COLUMN customer_id INTEGER REFERENCES customers;
    UPDATE jobs SET customer_id = (SELECT id FROM customers WHERE name = customer);""",
]
JOINED: str = "SELECT customer, name FROM jobs JOIN customers c ON c.id = customer_id"

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, customer TEXT);", "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 'Ann'), (2, 'Bob')")
    before = moment()
    shop.write("acme", "INSERT INTO jobs VALUES (3, 'Cy')", "DELETE FROM jobs WHERE id = 2")
    for sql in ["".join(STEPS)] if IS_CONTROL else STEPS:
        shop.publish(sql)
        assert shop.upgrades("acme")
    done = c.cli("db", "restore", "acme", before, "--only-deleted")
    assert done.returncode == 0 or "CONFLICT" in done.stderr, done.stderr
    rows: Rows = c.rows("acme", JOINED)
finish(all(had == has for had, has in rows), f"the jobs' customers then and now are {rows}")
