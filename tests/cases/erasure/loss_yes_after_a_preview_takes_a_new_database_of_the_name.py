"""`db erase acme --yes` destroys a new database, if the one that the preview showed was deleted in between.

ER5: the preview shows what would go. A `--yes` after it must mean the same database, or be refused.

With --control, nothing is previewed, and the name means its last database.
"""

from erasure_kit import CONTROL, JOBS
from harness import cluster, finish

with cluster() as c:
    c.publish("field", 1, JOBS)
    c.create("acme", "field")
    first = c.manage("GET", "databases/acme")["id"]
    if not CONTROL:
        assert f"(id {first})" in c.cli("db", "erase", "acme").stdout
    c.cli("db", "delete", "acme").check_returncode()
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'of a new customer')")

    erased = c.cli("db", "erase", "acme", "--yes")
    if CONTROL or "a preview has shown" not in erased.stderr:
        finish(CONTROL and erased.returncode == 0, erased.stdout + erased.stderr)
    c.cli("db", "erase", "acme", "--yes", "--id", first).check_returncode()
    rows = c.rows("acme", "SELECT note FROM jobs")
    finish(rows == [["of a new customer"]], f"the new database has {rows}")
