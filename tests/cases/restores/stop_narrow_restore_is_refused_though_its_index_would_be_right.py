"""Narrow restores are refused beside a trigger-kept index, though they would leave it exactly in step.

Promise: C5. On 0.4.0 each restore works and is right.
Cause: a refusal guessed from a trigger's text which edits reach the index. It took any SELECT for a read of all
columns, gave up on a table that had got a column, and didn't look whether a new entry has the old one's rowid.
With --control the triggers use VALUES, and no column is added or row edited.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop, moment

VALUES: str = "VALUES (new.id, new.title)"
SELECT: str = "SELECT new.id, new.title WHERE new.title NOTNULL"
DAMAGE: list[str] = ["UPDATE jobs SET price = 0", "INSERT INTO sites VALUES ('s', 'mill', 1)"]
# The trigger's source, the write that --control leaves out, the damage and the options.
WAYS: dict[str, tuple[str, list[str], list[str], list[str]]] = {
    "select": (SELECT, [], DAMAGE, ["--table", "jobs"]),
    "column": (VALUES, ["ALTER TABLE jobs ADD note"], DAMAGE, ["--table", "jobs"]),
    "newest": (
        VALUES,
        ["UPDATE jobs SET title = 'attic' WHERE id = 'b'"],
        ["DELETE FROM jobs WHERE id = 'a'"],
        ["--only-deleted"],
    ),
}

with cluster() as c:
    shop = Shop(c, "CREATE TABLE unused(x);", *WAYS)
    refused: list[str] = []
    for db, (source, extra, damage, options) in WAYS.items():
        add: str = f"INSERT INTO search(id, title) {VALUES if IS_CONTROL else source};"
        remove: str = "DELETE FROM search WHERE id = old.id;"
        shop.write(db, "CREATE VIRTUAL TABLE search USING fts5(id UNINDEXED, title)")
        for t in ("jobs", "sites"):
            shop.write(
                db,
                f"CREATE TABLE {t}(id TEXT PRIMARY KEY, title TEXT, price INT)",
                f"CREATE TRIGGER {t}_i AFTER INSERT ON {t} BEGIN {add} END",
                f"CREATE TRIGGER {t}_d AFTER DELETE ON {t} BEGIN {remove} END",
                f"CREATE TRIGGER {t}_u AFTER UPDATE OF title ON {t} BEGIN {remove} {add} END",
            )
        shop.write(db, "INSERT INTO jobs VALUES ('a', 'pump', 1), ('b', 'valve', 2)")
        before = moment()
        shop.write(db, *([] if IS_CONTROL else extra), *damage)
        done = c.cli("db", "restore", db, before, *options)
        if done.returncode:
            refused.append(f"{db}: {done.stderr}")
            continue
        both: str = "SELECT id, title FROM jobs UNION ALL SELECT id, title FROM sites ORDER BY 1"
        rows: Rows = c.rows(db, both)
        assert rows == c.rows(db, "SELECT id, title FROM search ORDER BY 1")
        assert c.rows(db, "SELECT price FROM jobs ORDER BY id") == [[1], [2]]
finish(not refused, f"these were refused: {refused}")
