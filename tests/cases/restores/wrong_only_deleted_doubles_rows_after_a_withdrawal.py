"""After a release that gave rows other keys or rowids is withdrawn, `--only-deleted` doubles living rows.

Before the withdrawal the same restore is refused, since a living row may pass for deleted. After it, the restore
succeeds and inserts a second copy of rows that nobody deleted. One release here upper-cases text keys, and the
other only rebuilds a table with no key, as any tool does to add NOT NULL.

Promise: docs/support.md: `--only-deleted` puts back "the rows that have been deleted since". It "is refused if a
release that is left out may have changed the primary keys", and after a rebuild if a row with no key may have changed.

Cause: `App::path` leaves out a withdrawn version, even for a database that ran it. So `renumbered` in
crates/history/src/routes/restore/since.rs misses it, and rekeyed.rs looks only at `without_releases`.

With --control the releases are not withdrawn. A refusal passes.
"""

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop, moment

TRIALS = {
    "text keys": (
        "CREATE TABLE parts(code TEXT PRIMARY KEY, stock INTEGER)",
        "UPDATE parts SET code = upper(code)",
    ),
    "no key": (
        "CREATE TABLE parts(code TEXT, stock INTEGER)",
        """CREATE TABLE new_parts(code TEXT NOT NULL, stock INTEGER);
        INSERT INTO new_parts(code, stock) SELECT code, stock FROM parts;
        DROP TABLE parts; ALTER TABLE new_parts RENAME TO parts;""",
    ),
}

doubled = {}
for name, (schema, release) in TRIALS.items():
    with cluster() as c:
        shop = Shop(c, schema, "acme")
        shop.write("acme", "INSERT INTO parts VALUES ('a', 1), ('b', 2), ('c', 3)")
        before = moment()
        shop.write("acme", "DELETE FROM parts WHERE code = 'a'")
        shop.publish(release, ["acme"])
        shop.write("acme", "UPDATE parts SET stock = 30 WHERE stock = 3")
        if not IS_CONTROL:
            shop.withdraw()
        assert shop.upgrades("acme")
        done = c.cli("db", "restore", "acme", before, "--only-deleted")
        assert done.returncode == 0 or "CONFLICT" in done.stderr, done.stderr
        rows = c.rows("acme", "SELECT * FROM parts ORDER BY lower(code)")
        if len({code.lower() for code, _ in rows}) < len(rows):
            doubled[name] = rows
finish(not doubled, f"only 'a' was deleted, and these tables now have a part twice: {doubled}")
