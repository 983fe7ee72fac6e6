"""`nullif(real_column, mixed_column)` takes 1.0 and '1' for equal, and a home doesn't."""

# H5. Unlike `=`, SQLite's nullif converts nothing by a column's type. It does follow a collation.

from harness import cluster, finish

COLUMNS = {
    "f": "REAL",
    "n": "INTEGER",
    "t": "TEXT",
    "folded": "TEXT COLLATE NOCASE",
    "loose": "",
    "counted": "NUMBER",
    "loose_folded": "COLLATE NOCASE",
}
ROWS = """(1, 1.0, 1, '1', '1', '1', 1, '1'), (2, 1.0, 1, '1', '1', 1, 'x', 1.0),
          (3, 2.5, 2, 'a', 'a', 'A', 'A', 'A'), (4, NULL, 2, '01', 'b', NULL, 1, '2')"""

with cluster("--lakes", 1) as c:
    declared = ", ".join(f"{name} {kind}" for name, kind in COLUMNS.items())
    c.publish("field", 1, f"CREATE TABLE jobs(id INTEGER PRIMARY KEY, {declared});")
    c.create("acme", "field")
    c.rows("acme", f"INSERT INTO jobs VALUES {ROWS}")
    wrong = []
    for first in COLUMNS:
        items = ", ".join(f"nullif({first}, {second}) IS NULL" for second in COLUMNS)
        sql = f"SELECT {items} FROM jobs ORDER BY id"
        home, lake = c.rows("acme", sql), c.lake("field", sql)
        for place, second in enumerate(COLUMNS):
            expected, got = ([row[place] for row in rows] for rows in (home, lake))
            wrong += [f"{first}, {second}: expected {expected}, got {got}"] * (got != expected)
    finish(not wrong, "\n".join(wrong) or "each is as at the home")
