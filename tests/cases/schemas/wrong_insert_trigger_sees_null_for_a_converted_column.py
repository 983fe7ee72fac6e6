"""An AFTER INSERT trigger sees NULL in a converted column, unless the table also has some UPDATE trigger.

The control adds an UPDATE trigger that does nothing.
"""

import sys

from converting_kit import CONTRACT, COPY, TABLES, TRIGGERS
from harness import cluster, finish

OTHERS = "CREATE TRIGGER i AFTER INSERT ON quotes BEGIN INSERT INTO log VALUES (new.cents); END;"
if "--control" in sys.argv:
    OTHERS += "CREATE TRIGGER u AFTER UPDATE ON quotes BEGIN SELECT 1; END;"
with cluster("--lakes", 1) as c:
    c.publish("app", 1, TABLES)
    c.create("acme", "app")
    c.publish("app", 2, COPY + TRIGGERS)
    c.publish("app", 3, CONTRACT + OTHERS)
    c.rows("acme/schema/1", "INSERT INTO quotes(id, price) VALUES (1, 5)")
    log = c.rows("acme", "SELECT * FROM log")
finish(log == [[500]], f"a quote of 500 cents was logged as {log}")
