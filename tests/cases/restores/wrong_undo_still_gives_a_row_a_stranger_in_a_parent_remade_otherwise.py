"""An undo gives Ann's job to Bob, if a later release replaced the parent table in any of four other ways.

Promise: ST7, and support.md: "An old row's children never go to a newer row." 0.4.0 does the same.
Cause: reused ids are sought only in today's table. Its forerunner may have had other column names ("columns"), be
kept under another name ("kept"), have had another name ("repointed"), or have stood beside it ("swapped").
With --control the parent is only emptied.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL


def parent(table: str, column: str = "name") -> str:
    return f"CREATE TABLE {table}(id INTEGER PRIMARY KEY, {column} TEXT);"


def child(table: str, to: str) -> str:
    return (
        f"CREATE TABLE {table}(id INTEGER PRIMARY KEY, title TEXT, cust INT REFERENCES {to}(id));"
    )


def point(to: str) -> str:
    copy: str = "INSERT INTO new_jobs SELECT * FROM jobs; DROP TABLE jobs;"
    return child("new_jobs", to) + copy + "ALTER TABLE new_jobs RENAME TO jobs;"


DROP: str = "DROP TABLE cust;"
WAYS: dict[str, tuple[str, list[str]]] = {
    "columns": ("cust", [DROP + parent("cust", "full_name")]),
    "kept": ("cust", ["ALTER TABLE cust RENAME TO old;" + parent("cust") + point("cust")]),
    "repointed": ("clients", [parent("clients") + point("clients") + DROP]),
    "swapped": ("cust", [parent("next"), DROP + "ALTER TABLE next RENAME TO cust;"]),
}

with cluster() as c:
    wrong: list[str] = []
    for db, way in WAYS.items():
        table, later = ("cust", ["DELETE FROM cust;"]) if IS_CONTROL else way
        c.publish(db, 1, parent("cust") + child("jobs", "cust"))
        c.create(db, db)
        c.rows(db, "INSERT INTO cust VALUES (1, 'Ann')")
        c.rows(db, "INSERT INTO jobs VALUES (1, 'Pump', 1)")
        for version, sql in enumerate(["UPDATE jobs SET cust = NULL;", *later], 2):
            c.publish(db, version, sql)
            c.rows(f"{db}/schema/{version}", "SELECT * FROM jobs")
        c.rows(db, f"INSERT INTO {table} VALUES (NULL, 'Bob')")
        c.cli("db", "restore", db, "--undo-upgrade", 2)
        rows: Rows = c.rows(db, f"SELECT title, p.* FROM jobs JOIN {table} p ON p.id = jobs.cust")
        wrong += [db] * (["Pump", 1, "Bob"] in rows)
finish(not wrong, f"Bob has Ann's pump in {wrong}")
