"""An import leaves a moved table empty for older clients, and a column that became a lookup.

The lookup's table comes last in the file. No other trigger may fire for imported rows, or fail the import.
"""

import re
import tempfile
from pathlib import Path

from harness import cluster, finish

FIRST = "CREATE TABLE people(id INTEGER PRIMARY KEY, city TEXT); CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);"
LOG = """CREATE TABLE log(what);
CREATE TRIGGER added AFTER INSERT ON people BEGIN INSERT INTO log VALUES ('added'); END;
CREATE TRIGGER changed AFTER UPDATE ON people BEGIN INSERT INTO log VALUES ('changed'); END;"""
EXPAND = """CREATE TABLE cities(id INTEGER PRIMARY KEY, name TEXT UNIQUE);
ALTER TABLE people ADD city_id INTEGER;
CREATE TABLE tasks(id INTEGER PRIMARY KEY, title TEXT, note TEXT);
CREATE TRIGGER to_id AFTER INSERT ON people WHEN new.city_id IS NULL BEGIN
  INSERT OR IGNORE INTO cities(name) VALUES (new.city);
  UPDATE people SET city_id = (SELECT id FROM cities WHERE name = new.city) WHERE id = new.id; END;
CREATE TRIGGER to_name AFTER INSERT ON people WHEN new.city IS NULL BEGIN
  UPDATE people SET city = (SELECT name FROM cities WHERE id = new.city_id) WHERE id = new.id; END;"""
for one, other in [("jobs", "tasks"), ("tasks", "jobs")]:
    EXPAND += f"""CREATE TRIGGER to_{other} AFTER INSERT ON {one}
    BEGIN INSERT OR IGNORE INTO {other}(id, title) VALUES (new.id, new.title); END;"""
CONTRACT = "".join(f"DROP TRIGGER {it};" for it in re.findall(r"CREATE TRIGGER (\w+)", EXPAND))
CONTRACT += "DROP TABLE jobs; ALTER TABLE people DROP city"

with cluster() as c, tempfile.TemporaryDirectory() as scratch:
    for version, sql in enumerate([FIRST + LOG, EXPAND, CONTRACT], 1):
        c.publish("field", version, sql)
    c.create("acme", "field")
    c.rows("acme/schema/1", "INSERT INTO people VALUES (1, 'Hull'), (2, 'York')")
    c.rows("acme/schema/1", "INSERT INTO jobs VALUES (1, 'Survey')")
    for sql in [
        "CREATE TABLE drafts(body)",
        "CREATE VIRTUAL TABLE words USING fts5(body)",
        "CREATE TRIGGER gone AFTER DELETE ON drafts BEGIN DELETE FROM words WHERE body = old.body; END",
        "INSERT INTO drafts VALUES ('Pump')",
    ]:
        c.rows("acme", sql)

    file = Path(scratch, "acme.sqlite")
    assert c.cli("db", "export", "acme", file).returncode == 0
    made = c.cli("db", "create", "copy", "--region", c.region, "--from", file, "--app", "field")
    assert made.returncode == 0, made.stderr

    wanted, got = (
        [
            c.rows(f"{db}/schema/1", f"SELECT * FROM {it}")
            for it in ("people", "jobs", "log", "drafts")
        ]
        for db in ("acme", "copy")
    )
    finish(got == wanted, f"version 1 reads {got} in the import, and {wanted} in its source")
