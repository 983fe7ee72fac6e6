"""One update fires an audit trigger twice, if a trigger of another table, which never runs, deletes from this one.

The control leaves that trigger out.
"""

import sys

from converting_kit import CONTRACT, COPY, TABLES, TRIGGERS
from harness import cluster, finish

OTHERS = "CREATE TRIGGER a AFTER UPDATE ON quotes BEGIN INSERT INTO log VALUES (new.cents); END;"
if "--control" not in sys.argv:
    OTHERS += "CREATE TRIGGER d AFTER DELETE ON customers BEGIN DELETE FROM quotes WHERE customer = old.id; END;"
with cluster("--lakes", 1) as c:
    c.publish("app", 1, TABLES)
    c.create("acme", "app")
    c.rows("acme", "INSERT INTO quotes(id, price) VALUES (1, 5)")
    c.publish("app", 2, COPY + TRIGGERS)
    c.publish("app", 3, CONTRACT + OTHERS)
    c.rows("acme/schema/1", "UPDATE quotes SET price = 9")
    log = c.rows("acme", "SELECT * FROM log")
finish(log == [[900]], f"one update to 900 cents was logged as {log}")
