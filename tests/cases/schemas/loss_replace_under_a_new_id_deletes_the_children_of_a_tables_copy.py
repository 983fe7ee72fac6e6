"""After a table is moved, an older client's `REPLACE` by a unique key deletes the copy's children in a newer table.

Promise: schema-changes.md: "It fails if it would give the row another key, and so part it from such children" (V4).

`--control` keeps the id.
"""

import sys

from harness import Failure, cluster, finish

CONTROL = "--control" in sys.argv

EXPAND = """CREATE TABLE tasks(id INTEGER PRIMARY KEY, code TEXT UNIQUE, title TEXT);
CREATE TABLE photos(task INTEGER REFERENCES tasks ON DELETE CASCADE, url TEXT);
INSERT INTO tasks SELECT id, code, title FROM jobs;"""
for one, other in [("jobs", "tasks"), ("tasks", "jobs")]:
    EXPAND += f"""
CREATE TRIGGER {one}_i AFTER INSERT ON {one} BEGIN
  INSERT OR REPLACE INTO {other}(id, code, title) SELECT new.id, new.code, new.title
  WHERE NOT EXISTS (SELECT 1 FROM {other} WHERE (id, code, title) IS (new.id, new.code, new.title)); END;
CREATE TRIGGER {one}_u AFTER UPDATE ON {one} BEGIN
  UPDATE {other} SET id = new.id, code = new.code, title = new.title
  WHERE id = old.id AND (id, code, title) IS NOT (new.id, new.code, new.title); END;
CREATE TRIGGER {one}_d AFTER DELETE ON {one} BEGIN DELETE FROM {other} WHERE id = old.id; END;"""

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, code TEXT UNIQUE, title TEXT)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'A', 'Fix pump')")
    c.publish("field", 2, EXPAND)
    c.publish(
        "field",
        3,
        "DROP TRIGGER tasks_i; DROP TRIGGER tasks_u; DROP TRIGGER tasks_d; DROP TABLE jobs",
    )
    c.rows("acme/schema/3", "INSERT INTO photos VALUES (1, 'pump.jpg')")
    try:
        c.rows(
            "acme/schema/1",
            f"REPLACE INTO jobs VALUES ({1 if CONTROL else 'NULL'}, 'A', 'Fit valve')",
        )
    except Failure as failure:
        assert failure.code.startswith("SQLITE_CONSTRAINT"), failure
    photos = c.rows("acme/schema/3", "SELECT url FROM photos")
    finish(
        photos == [["pump.jpg"]], f"the older client saved a job, and its photos are now {photos}"
    )
