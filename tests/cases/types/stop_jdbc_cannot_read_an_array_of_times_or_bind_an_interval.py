"""JDBC can't read `array_agg` of a DATETIME, and can't bind its own PGInterval.

H23, H4. PostgreSQL answers both. With --control, the array is of dates, and the interval is a cast string.
"""

from connectors_kit import CONTROL, settle
from harness import cluster, finish
from jdbc_kit import java

ARRAY = 'var rows = db.prepareStatement("SELECT array_agg(%s) FROM visits").executeQuery(); rows.next(); rows.getArray(1).getArray();'
INTERVAL = 'var query = db.prepareStatement("SELECT at + %s FROM visits"); query.setObject(1, %s); all(query);'
CALLS = [
    ARRAY % "at",
    INTERVAL % ("?", "new org.postgresql.util.PGInterval(0, 0, 1, 0, 0, 0)"),
]
CONTROLS = [ARRAY % "at::date", INTERVAL % ("?::interval", '"1 day"')]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE visits(id INTEGER PRIMARY KEY, at DATETIME)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO visits VALUES (1, '2027-01-05 09:00:00')")
    settle(c, "field")
    failed = [
        " ".join(said.split())[:70]
        for call in (CONTROLS if CONTROL else CALLS)
        if (said := java(c, call))
    ]
    finish(not failed, f"{len(failed)} calls failed: {failed}")
