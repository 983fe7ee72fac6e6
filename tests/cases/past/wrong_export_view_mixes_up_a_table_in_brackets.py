"""An export's view over a retyped column takes a table in brackets for another, or fails."""

from harness import finish
from schemas_kit import workspace

FIRST = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT); CREATE TABLE sites(id, name)"
ROWS = [
    "INSERT INTO jobs VALUES (1, '007'), (2, '50'), (3, '100')",
    "INSERT INTO sites VALUES (1, 'a'), (3, 'b')",
]
RETYPE = "ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER;"
SOURCES = [
    "(jobs) y",
    "((jobs)) AS y",
    "(jobs x) y",
    "((jobs x) z) y",
    "(jobs y)",
    "((SELECT * FROM jobs) x) y",
]
USES = [
    "SELECT y.id FROM {} WHERE y.cost > 10",
    "SELECT id, (SELECT count(*) FROM {} WHERE y.cost < jobs.cost) FROM jobs",
    "SELECT id, (SELECT count(*) FROM {} WHERE y.cost < x.cost) FROM jobs x",
    "SELECT * FROM {} NATURAL JOIN sites WHERE cost > 10",
]
VIEWS = [use.format(source) for source in SOURCES for use in USES] + [
    "SELECT name FROM sites JOIN (jobs) USING (id) WHERE jobs.cost > 10",
    "SELECT name FROM sites NATURAL JOIN (jobs x) WHERE jobs.cost > 10",
    "SELECT name FROM sites s LEFT JOIN (jobs) y ON y.id = s.id WHERE y.cost > 10",
    "SELECT (SELECT count(*) FROM sites, (jobs x) WHERE jobs.cost < x.cost) FROM jobs x",
    "SELECT x.cost FROM (sites JOIN (jobs) y USING (id)) x WHERE y.cost > 10",
]

with workspace(FIRST) as w:
    w.write(*ROWS)
    w.publish(RETYPE + "".join(f"CREATE VIEW v{n} AS {sql};" for n, sql in enumerate(VIEWS)))
    wrong = w.views_that_differ(VIEWS)
    finish(not wrong, "\n".join(wrong))
