"""An undo leaves out rows whose parent is still there, if that table has been copied under the same ids since.

Promise: ST7. 0.4.0 puts them back. The reason given, "the row that it refers to is gone", is untrue.
The ways: Alembic's batch mode retypes a column of an own table; Prisma makes one required; an own table is plainly
rebuilt twice with an edit in between; a release converts the app's table and keeps the old one as a backup.
Cause: the table was compared with its forerunner by `note_reused`, which takes each copied row whose bytes differ
for a stranger, and reads no changes of a table in between.
With --control nothing is copied.
"""

from doubts_kit import insist
from edge_kit import Stream
from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

CUST: str = "CREATE TABLE cust(id INTEGER PRIMARY KEY, name TEXT, zip TEXT)"
NOTES: str = """CREATE TABLE notes(id INTEGER PRIMARY KEY,
job INT REFERENCES jobs ON DELETE CASCADE, cust INT REFERENCES cust(id))"""
JOBS: str = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT)"


def rebuild(copy: str, columns: str, values: str) -> list[str]:
    return [
        "PRAGMA foreign_keys = OFF",
        f"CREATE TABLE {copy}(id INTEGER PRIMARY KEY, {columns})",
        f"INSERT INTO {copy}(id, name, zip) SELECT id, {values} FROM cust",
        "DROP TABLE cust",
        f"ALTER TABLE {copy} RENAME TO cust",
    ]


PLAIN: list[str] = rebuild("new_cust", "name TEXT, zip TEXT", "name, zip")
WAYS: dict[str, list[str]] = {
    "alembic": rebuild("_alembic_tmp_cust", "name TEXT, zip INTEGER", "name, CAST(zip AS INTEGER)"),
    "prisma": rebuild("new_cust", "name TEXT NOT NULL, zip TEXT", "coalesce(name, ''), zip"),
    "twice": [*PLAIN, "UPDATE cust SET zip = '789'", *PLAIN],
}
BACKUP: str = f"""ALTER TABLE cust RENAME TO cust_old; {CUST};
INSERT INTO cust SELECT id, name, '0' || zip FROM cust_old;
{NOTES.replace("notes", "new_notes")}; INSERT INTO new_notes SELECT * FROM notes;
DROP TABLE notes; ALTER TABLE new_notes RENAME TO notes;"""
ROWS: list[str] = [
    "INSERT INTO jobs VALUES (1, 'Pump')",
    "INSERT INTO cust VALUES (1, NULL, '123')",
    "INSERT INTO notes VALUES (1, 1, 1)",
]

with cluster() as c:
    shop = Shop(c, JOBS + ";", *WAYS)
    for db in WAYS:
        shop.write(db, CUST, NOTES, *ROWS)
    shop.publish("DELETE FROM jobs;")
    for db, steps in WAYS.items():
        assert shop.upgrades(db)
        if not IS_CONTROL:
            Stream(c, db).must(*steps)
    c.publish("crm", 1, f"{JOBS}; {CUST}; {NOTES};")
    c.create("release", "crm")
    shop.write("release", *ROWS)
    c.publish("crm", 2, "DELETE FROM jobs;")
    assert c.rows("release/schema/2", "SELECT * FROM notes") == []
    if not IS_CONTROL:
        c.manage("PUT", "apps/crm/versions/3", {"sql": BACKUP, "retire_before": 3})
        assert c.rows("release/schema/3", "SELECT zip FROM cust") == [["0123"]]
    notes: dict[str, Rows] = {}
    for db in [*WAYS, "release"]:
        doubt = "later:3" if db == "release" else "later:cust"
        insist(c, db, "--undo-upgrade", 2, option=f"--accept {doubt}")
        notes[db] = c.rows(db, "SELECT * FROM notes")
finish(all(it == [[1, 1, 1]] for it in notes.values()), f"the notes are {notes}")
