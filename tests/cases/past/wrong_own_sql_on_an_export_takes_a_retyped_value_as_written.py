"""In an export, `cost = 7` misses a '007' that was written before `cost` became an integer."""

# Stock SQLite converts a value when it is stored, or never. So a file can keep the value exact or
# compare it as the home does, but not both.

from harness import finish
from schemas_kit import rebuild, workspace

QUERY = "SELECT count(*) FROM jobs WHERE cost = 7"

with workspace("CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT);") as w:
    w.write("INSERT INTO jobs VALUES (1, '007')")
    w.publish(rebuild("jobs", "(id INTEGER PRIMARY KEY, cost INTEGER)", "id, cost"))
    w.write("INSERT INTO jobs VALUES (2, 7)")
    wanted, got = w.rows(QUERY, 2), w.exported(QUERY)
    finish(got == wanted, f"expected {wanted} in the export, got {got}")
