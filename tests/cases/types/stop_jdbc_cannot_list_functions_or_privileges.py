"""JDBC can't list functions or a table's privileges.

H23. The catalogs lack `pg_get_function_result` and `relacl`. With --control, the tables are listed.
"""

from connectors_kit import CONTROL, settle
from harness import cluster, finish
from jdbc_kit import java

CALLS = ['getFunctions(null, "public", "%")', 'getTablePrivileges(null, "public", "%")']

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE visits(id INTEGER PRIMARY KEY)")
    settle(c, "field")
    calls = ['getTables(null, "public", "%", null)'] if CONTROL else CALLS
    failed = [said[:70] for call in calls if (said := java(c, f"db.getMetaData().{call};"))]
    finish(not failed, f"{len(failed)} calls failed: {failed}".replace("\n", " "))
