"""An older client's write fires a BEFORE UPDATE trigger twice and its AFTER partner once, so a total goes wrong.

The manual's expanding release, and a total kept by the usual pair. 0.4.1 fires both twice, and is right.
The control speaks version 2.
"""

import sys

from converting_kit import COPY, TABLES, TRIGGERS
from harness import cluster, finish

TOTAL = """INSERT INTO log SELECT total(cents) FROM quotes;
CREATE TRIGGER b BEFORE UPDATE ON quotes BEGIN UPDATE log SET what = what - ifnull(old.cents, 0); END;
CREATE TRIGGER a AFTER UPDATE ON quotes BEGIN UPDATE log SET what = what + ifnull(new.cents, 0); END;"""
with cluster("--lakes", 1) as c:
    c.publish("app", 1, TABLES)
    c.create("acme", "app")
    c.rows("acme", "INSERT INTO quotes(id, price) VALUES (1, 5)")
    c.publish("app", 2, COPY + TRIGGERS + TOTAL)
    c.rows(f"acme/schema/{2 if '--control' in sys.argv else 1}", "UPDATE quotes SET price = 9")
    [[kept, true]] = c.rows("acme", "SELECT what, (SELECT sum(cents) FROM quotes) FROM log")
finish(kept == true, f"the total is {kept}, and the rows add up to {true}")
