"""A release that changes a column's default overwrites the values of rows that `SELECT *` copied."""

# P6, V3, "Change a default: existing rows keep their values". SQLite runs `INSERT INTO archive
# SELECT * FROM jobs` between like tables as a transfer of raw records. A row that is older than an
# added column has no field for it, so its copy has none either, and reads the default. An upgrade
# writes such rows out only if the column was added late to that very table
# (schema/src/upgrade/reshape.rs:178, schema/src/publish/storing.rs:144). So at the home the copies
# take the new default, or NULL, while the lake keeps the true value. One app changes the default as
# drizzle-kit does, by a rebuild. In the control, the copy names its columns.

import sys

from harness import cluster, finish, now

COLUMNS = "id INTEGER PRIMARY KEY, title TEXT, currency TEXT DEFAULT"
COPY = "INSERT INTO archive SELECT {} FROM jobs".format(
    "id, title, currency" if "--control" in sys.argv else "*"
)
REBUILD = f"""CREATE TABLE new_archive({COLUMNS} 'EUR');
INSERT INTO new_archive(id, title, currency) SELECT id, title, currency FROM archive;
DROP TABLE archive; ALTER TABLE new_archive RENAME TO archive;"""
ALTER = "ALTER TABLE archive ALTER COLUMN currency TO currency TEXT"
# Each app's last release, and whether a release makes the copy, in place of a client.
APPS = {
    "rebuilt": (REBUILD, False),
    "altered": (f"{ALTER} DEFAULT 'EUR';", False),
    "emptied": (f"{ALTER};", False),
    "migrated": (REBUILD, True),
}
READ = "SELECT currency FROM archive"

with cluster("--lakes", 1) as c:
    got = {}
    for app, (last, by_release) in APPS.items():
        c.publish(app, 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);")
        c.create(app, app)
        c.rows(app, "INSERT INTO jobs VALUES (1, 'Fix pump')")
        c.publish(app, 2, "ALTER TABLE jobs ADD COLUMN currency TEXT DEFAULT 'USD';")
        c.publish(app, 3, f"CREATE TABLE archive({COLUMNS} 'USD');" + (COPY + ";") * by_release)
        if not by_release:
            c.rows(app, COPY)
        assert c.rows(app, READ) == [["USD"]]
        c.publish(app, 4, last)
        reads = [c.rows(app, READ), c.rows(f"{app}/at/{now()}", READ), c.lake(app, READ)]
        got[app] = [rows[0][0] for rows in reads]
    holds = all(values == ["USD"] * 3 for values in got.values())
    finish(holds, f"expected USD at the home, in the past and in the lake, got {got}")
