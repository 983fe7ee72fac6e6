"""An export's recursive UNION keeps rows that a home merges, if its first arm has JSON and tests a retyped NOCASE column."""

from harness import finish
from schemas_kit import workspace

FIRST = "CREATE TABLE jobs(code, data, tag COLLATE NOCASE)"
RETYPE = "ALTER TABLE jobs ALTER COLUMN code TO code TEXT COLLATE NOCASE;"
MASKED = "CASE code WHEN 'ab' THEN json_extract(data, '$.k') ELSE 'x' END"
QUERIES = [
    f"r(v) AS (SELECT {MASKED} FROM jobs UNION SELECT tag FROM jobs, r)",
    f"r(v) AS (SELECT {MASKED} FROM jobs UNION SELECT tag FROM jobs, r WHERE v = 'X')",
    f"r(v, c) AS (SELECT {MASKED}, code FROM jobs UNION SELECT tag, code FROM jobs, r)",
    f"r(v) AS (SELECT 'q' UNION SELECT {MASKED} FROM jobs, r UNION SELECT tag FROM jobs, r)",
    f"r(v, n) AS (SELECT {MASKED}, 0 FROM jobs"
    " UNION ALL SELECT tag, 1 FROM jobs, r WHERE n = 0 ORDER BY 1 DESC, 2 LIMIT 4)",
]
USES = ["SELECT v FROM r", "SELECT count(*) FROM r WHERE v = 'B'"]
VIEWS = [f"WITH RECURSIVE {query} {use}" for query in QUERIES for use in USES]

with workspace(FIRST) as w:
    w.write("""INSERT INTO jobs VALUES (5, '{}', 'X'), ('ab', '{"k":"b"}', 'B')""")
    w.publish(RETYPE + "".join(f"CREATE VIEW v{n} AS {sql};" for n, sql in enumerate(VIEWS)))
    wrong = w.views_that_differ(VIEWS)
    finish(not wrong, "\n".join(wrong))
