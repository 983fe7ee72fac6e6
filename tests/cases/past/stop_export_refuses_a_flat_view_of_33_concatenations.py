"""An export refuses a view of 33 `||`, or 14 replace(), around JSON and a test of a retyped NOCASE column."""

# C3. The control has 10 of each.

import sys

from harness import finish
from schemas_kit import workspace

JOINED = REPLACED = "CASE code WHEN 'ab' THEN json_extract(data, '$.k') END"
JOINED += " || 'x'" * (10 if "--control" in sys.argv else 33)
for n in range(10 if "--control" in sys.argv else 14):
    REPLACED = f"replace({REPLACED}, 'x{n}', 'y')"
VIEWS = [f"SELECT {it} AS v FROM jobs" for it in (JOINED, REPLACED)]

with workspace("CREATE TABLE jobs(code, data)") as w:
    w.write("""INSERT INTO jobs VALUES (5, '{}'), ('AB', '{"k":"b"}')""")
    views = "".join(f"CREATE VIEW v{n} AS {sql};" for n, sql in enumerate(VIEWS))
    w.publish("ALTER TABLE jobs ALTER COLUMN code TO code TEXT COLLATE NOCASE;" + views)
    wrong = w.views_that_differ(VIEWS)
    finish(not wrong, "\n".join(it[-110:] for it in wrong))
