"""An older client's insert escapes a total: BEFORE INSERT sees NULL for the converted column, and AFTER UPDATE no longer fires.

The manual says that other triggers see both columns written, or else both steps. The control speaks version 2.
"""

import sys

from converting_kit import COPY, TABLES, TRIGGERS
from harness import cluster, finish

TOTAL = """INSERT INTO log SELECT total(cents) FROM quotes;
CREATE TRIGGER i BEFORE INSERT ON quotes BEGIN UPDATE log SET what = what + ifnull(new.cents, 0); END;
CREATE TRIGGER u AFTER UPDATE ON quotes BEGIN UPDATE log SET what = what + ifnull(new.cents, 0) - ifnull(old.cents, 0); END;"""
with cluster("--lakes", 1) as c:
    c.publish("app", 1, TABLES)
    c.create("acme", "app")
    c.publish("app", 2, COPY + TRIGGERS + TOTAL)
    c.rows(
        f"acme/schema/{2 if '--control' in sys.argv else 1}",
        "INSERT INTO quotes(id, price) VALUES (1, 7)",
    )
    [[kept, true]] = c.rows("acme", "SELECT what, (SELECT sum(cents) FROM quotes) FROM log")
finish(kept == true, f"the total is {kept}, and the rows add up to {true}")
