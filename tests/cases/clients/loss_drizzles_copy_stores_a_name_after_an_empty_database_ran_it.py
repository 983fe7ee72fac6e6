"""drizzle-kit's copy stores a column's name in every row, if an empty database has just run it."""

# Databases of one schema share their prepared statements. Control: every tenant has a row.

import sys

from harness import Failure, Rows, cluster, finish

MIGRATION: list[str] = [
    "CREATE TABLE `__new_jobs` (`id` integer PRIMARY KEY AUTOINCREMENT NOT NULL, `urgent` integer)",
    'INSERT INTO `__new_jobs`("id", "urgent") SELECT "id", "urgent" FROM `jobs`;',
    "DROP TABLE `jobs`",
    "ALTER TABLE `__new_jobs` RENAME TO `jobs`",
]
TENANTS: list[str] = [f"tenant-{n}" for n in range(12)]

with cluster("--lakes", 1) as c:
    for n, db in enumerate(TENANTS):
        c.create(db)
        c.rows(db, "CREATE TABLE `jobs` (`id` integer PRIMARY KEY NOT NULL)")
        if n % 2 or "--control" in sys.argv:
            c.rows(db, "INSERT INTO jobs VALUES (1)")
    going: list[str] = list(TENANTS)
    for sql in MIGRATION:
        for db in list(going):
            try:
                c.rows(db, sql)
            except Failure:
                going.remove(db)
    rows: Rows = [row for db in TENANTS for row in c.rows(db, "SELECT * FROM jobs")]
finish([1, "urgent"] not in rows, f"the tenants' jobs are {rows}")
