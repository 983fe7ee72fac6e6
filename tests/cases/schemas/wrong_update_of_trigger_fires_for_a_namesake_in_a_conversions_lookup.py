"""An older client's rename of a job fires `AFTER UPDATE OF tech_id`, which wipes the job's acceptance.

The conversion looks up `techs.name`, and `columns_in` takes that for `jobs.name`, so `extend_list` adds it. The control speaks version 2.
"""

import sys

from harness import cluster, finish

TABLES = """CREATE TABLE techs(id INTEGER PRIMARY KEY, name TEXT UNIQUE); INSERT INTO techs VALUES (1, 'ann');
CREATE TABLE jobs(id INTEGER PRIMARY KEY, name TEXT, tech TEXT, accepted);"""
ID, NAME = (
    "(SELECT id FROM techs WHERE techs.name = new.tech)",
    "(SELECT techs.name FROM techs WHERE id = new.tech_id)",
)
EXPAND = f"""ALTER TABLE jobs ADD COLUMN tech_id INTEGER; UPDATE jobs SET tech_id = (SELECT id FROM techs WHERE techs.name = tech);
CREATE TRIGGER id_added AFTER INSERT ON jobs WHEN new.tech_id IS NULL
BEGIN UPDATE jobs SET tech_id = {ID} WHERE id = new.id; END;
CREATE TRIGGER id_changed AFTER UPDATE OF tech ON jobs WHEN new.tech_id IS NOT {ID}
BEGIN UPDATE jobs SET tech_id = {ID} WHERE id = new.id; END;
CREATE TRIGGER tech_added AFTER INSERT ON jobs WHEN new.tech IS NULL
BEGIN UPDATE jobs SET tech = {NAME} WHERE id = new.id; END;
CREATE TRIGGER tech_changed AFTER UPDATE OF tech_id ON jobs WHEN new.tech IS NOT {NAME}
BEGIN UPDATE jobs SET tech = {NAME} WHERE id = new.id; END;
CREATE TRIGGER reassigned AFTER UPDATE OF tech_id ON jobs BEGIN UPDATE jobs SET accepted = 0 WHERE id = new.id; END;"""
with cluster("--lakes", 1) as c:
    c.publish("app", 1, TABLES)
    c.create("acme", "app")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'Boiler', 'ann', 1)")
    c.publish("app", 2, EXPAND)
    c.rows(
        f"acme/schema/{2 if '--control' in sys.argv else 1}",
        "UPDATE jobs SET name = 'Fix the boiler'",
    )
    rows = c.rows("acme", "SELECT tech, accepted FROM jobs")
finish(
    rows == [["ann", 1]],
    f"after a change of its name alone, the job's tech and acceptance are {rows}",
)
