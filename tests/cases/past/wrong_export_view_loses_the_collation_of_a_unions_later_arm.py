"""An export's UNION keeps rows that a home merges, if its first arm has JSON and tests a retyped NOCASE column."""

from harness import finish
from schemas_kit import workspace

FIRST = "CREATE TABLE jobs(code, data, tag COLLATE NOCASE)"
RETYPE = "ALTER TABLE jobs ALTER COLUMN code TO code TEXT COLLATE NOCASE;"
FIRST_ARM = (
    "SELECT CASE code WHEN 'ab' THEN json_extract(data, '$.k') ELSE 'x' END || '' AS v FROM jobs"
)
USES = [
    "SELECT count(*) FROM ({})",
    "SELECT lower(v) FROM ({} ORDER BY 1 LIMIT 2)",
    "SELECT 'X' IN ({0}), 'b' IN ({0})",
]
JOINTS = ["UNION", "UNION ALL", "INTERSECT", "EXCEPT"]
VIEWS = [use.format(f"{FIRST_ARM} {it} SELECT tag FROM jobs") for it in JOINTS for use in USES]

with workspace(FIRST) as w:
    w.write("""INSERT INTO jobs VALUES (5, '{}', 'X'), ('ab', '{"k":"b"}', 'B')""")
    w.publish(RETYPE + "".join(f"CREATE VIEW v{n} AS {sql};" for n, sql in enumerate(VIEWS)))
    wrong = w.views_that_differ(VIEWS)
    finish(not wrong, "\n".join(wrong))
