"""A move loses an older client's write with no refusal, if the file that drops the original also archives it.

Version 2 adds cents, version 3 fills it with no triggers, and version 4 drops price. The control has no archive.
"""

import sys

from converting_kit import TABLES
from harness import Failure, cluster, finish

ARCHIVE = "CREATE TABLE old_prices(id, price); INSERT INTO old_prices SELECT id, price FROM quotes;"
with cluster("--lakes", 1) as c:
    c.publish("app", 1, TABLES)
    c.create("acme", "app")
    c.rows("acme", "INSERT INTO quotes(id, price) VALUES (1, 5)")
    c.publish("app", 2, "ALTER TABLE quotes ADD cents INTEGER")
    c.publish("app", 3, "UPDATE quotes SET cents = price * 100")
    c.rows("acme", "SELECT * FROM quotes")
    c.rows("acme/schema/1", "UPDATE quotes SET price = 9")
    sql = ("" if "--control" in sys.argv else ARCHIVE) + "ALTER TABLE quotes DROP price"
    try:
        c.manage("PUT", "apps/app/versions/4", {"sql": sql, "retire_before": 4})
    except Failure as failure:
        finish("may lack" in failure.message, f"the release got {failure}")
    cents = c.rows("acme", "SELECT cents FROM quotes")
finish(
    cents == [[900]],
    f"version 1 wrote 9 pounds, nothing was refused, and the quote has {cents} cents",
)
