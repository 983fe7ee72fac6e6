"""Withdrawing a release that made a table of constants again fails in every database that refers to those.

Version 2 drops `statuses`, makes it again with one more column, and inserts the same ids and names. The table has a
`created_at` with a default. No client writes under version 2, so each job would get back the very parent that it had.
Yet the database is listed as failed ("would belong to other rows ... delete or change those first"). Version 2 gets
VERSION_RETIRED, and version 3 and every later one get CONFLICT. With `--label` the release rewords a name
instead. That can't be told from another row, so the database must then be listed as failed.

Promise: ST4 (one that took it "gets back the columns and tables that it dropped"), and E2 (a true cause).

Cause: `test` in crates/schema/src/publish/returning_parents.rs takes any difference in any shared column for another
row, also for children that are older than the release.

With --control the table has no `created_at`, and no name changes.
"""

import sys
import time

from harness import Failure, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

LABEL = "--label" in sys.argv
STAMP = "" if IS_CONTROL or LABEL else ", created_at TEXT DEFAULT CURRENT_TIMESTAMP"
FILL = "INSERT INTO statuses(id, name) VALUES (1, 'Open'), (2, 'Done');"

with cluster() as c:
    shop = Shop(
        c,
        f"""CREATE TABLE statuses(id INTEGER PRIMARY KEY, name TEXT{STAMP}); {FILL}
        CREATE TABLE jobs(id INTEGER PRIMARY KEY, status INTEGER REFERENCES statuses(id));""",
        "acme",
    )
    shop.write("acme", "INSERT INTO jobs VALUES (1, 1), (2, 2)")
    time.sleep(1.5)
    shop.publish(
        f"""PRAGMA foreign_keys = OFF; DROP TABLE statuses;
        CREATE TABLE statuses(id INTEGER PRIMARY KEY, name TEXT{STAMP}, colour TEXT);
        {FILL.replace("Done", "Finished") if LABEL and not IS_CONTROL else FILL}""",
        ["acme"],
    )
    assert shop.upgrades("acme")
    shop.withdraw()
    has_upgraded = shop.upgrades("acme")
    if LABEL and not IS_CONTROL:
        finish(not has_upgraded, f"the failed databases are {shop.failed()}")
    try:
        rows = c.rows("acme/schema/3", "SELECT name FROM jobs JOIN statuses s ON s.id = status")
    except Failure as failure:
        finish(False, f"version 3 gets {failure}. Listed: {shop.status()['failed_upgrades']}")
finish(rows == [["Open"], ["Done"]], f"the jobs are {rows}")
