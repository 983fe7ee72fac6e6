"""A retyped column's collation spreads in an export's view, if that has JSON, a count or a window."""

from harness import finish
from schemas_kit import workspace

FIRST = (
    "CREATE TABLE jobs(id INTEGER PRIMARY KEY, code, json_name, total, data, tag COLLATE NOCASE)"
)
ROWS = [
    """INSERT INTO jobs VALUES (1, 5, 'a', 'a', '{"k":"a"}', 'A'), (2, 'ab', 'b', 'b', '{"k":"b"}', 'B'),
       (3, 'AB', 'B', 'B', '{"k":"B"}', 'b')"""
]
RETYPE = "ALTER TABLE jobs ALTER COLUMN code TO code TEXT COLLATE NOCASE;"
VALUES = [
    "CASE code WHEN 'ab' THEN json_name END",
    "CASE code WHEN 'ab' THEN total END",
    "CASE code WHEN 'ab' THEN json_extract(data, '$.k') END",
    "iif(code = 'ab' OR json_valid(data) = 2, json_name, 'json')",
    "coalesce(CASE code WHEN 'ab' THEN data -> 'k' ->> '$' END, 'x')",
    "iif(code = first_value(code) OVER (ORDER BY id DESC), total, 'x')",
]
USES = [
    "SELECT id, {0} = 'B', 'b' < {0}, {0} IN ('b'), {0} || '' = 'b' FROM jobs ORDER BY id",
    "SELECT id, {0} = tag, tag = {0}, {0} = 'B' COLLATE NOCASE, nullif({0}, tag) FROM jobs ORDER BY id",
    "SELECT id, {0} BETWEEN tag AND tag, CASE {0} WHEN tag THEN 1 END FROM jobs ORDER BY id",
    "SELECT id, {0} || ('' COLLATE NOCASE) = 'b' FROM jobs ORDER BY id",
    "SELECT DISTINCT {0} FROM jobs ORDER BY 1",
    "SELECT id FROM (SELECT id, {0} AS v FROM jobs) WHERE v = 'B'",
]
VIEWS = [use.format(value) for value in VALUES for use in USES]

with workspace(FIRST) as w:
    w.write(*ROWS)
    w.publish(RETYPE + "".join(f"CREATE VIEW v{n} AS {sql};" for n, sql in enumerate(VIEWS)))
    wrong = w.views_that_differ(VIEWS)
    finish(not wrong, "\n".join(wrong))
