"""An export's UNION keeps rows that a home merges, if its first arm has JSON and tests a retyped NOCASE column."""

# C3. The control isn't retyped.

import sys

from harness import finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
FIRST = (
    f"CREATE TABLE jobs(code {'TEXT COLLATE NOCASE' if CONTROL else ''}, data, tag COLLATE NOCASE)"
)
RETYPE = "" if CONTROL else "ALTER TABLE jobs ALTER COLUMN code TO code TEXT COLLATE NOCASE;"
VIEW = """SELECT count(*) FROM (SELECT CASE code WHEN 'ab' THEN json_extract(data, '$.k') ELSE 'x' END
    FROM jobs UNION SELECT tag FROM jobs)"""

with workspace(FIRST) as w:
    w.write("""INSERT INTO jobs VALUES (5, '{}', 'X'), ('ab', '{"k":"b"}', 'B')""")
    w.publish(f"{RETYPE} CREATE VIEW v0 AS {VIEW}")
    wrong = w.views_that_differ([VIEW])
    finish(not wrong, "\n".join(wrong))
