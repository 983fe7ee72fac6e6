"""JDBC's Timestamp or Date beside a DATETIME column is shifted by the Java machine's zone, so paging by time silently skips rows.

H4, H5, H23. A DATETIME is a `timestamp`, and the driver reads it as the local time 09:00. Bound again, it is sent with no type as
'2027-01-05 09:00:00-05'. PostgreSQL ignores the offset beside a `timestamp` (checked against a real one), but here it becomes
14:00. So a value that was just read doesn't find its own row, and `WHERE at > ?` skips five hours of rows. East of UTC it repeats rows.
With --control, Java runs in UTC.
"""

from connectors_kit import CONTROL, settle
from harness import cluster, finish
from jdbc_kit import java

PAGING = """
var page = db.prepareStatement("SELECT id, at FROM visits WHERE at > ? ORDER BY at LIMIT 2");
var seen = new ArrayList<Long>();
var last = Timestamp.valueOf("2027-01-01 00:00:00");
for (int before = -1; before < seen.size() && seen.size() < 50;) {
  before = seen.size();
  page.setTimestamp(1, last);
  for (var rows = page.executeQuery(); rows.next();) {
    seen.add(rows.getLong(1));
    last = rows.getTimestamp(2);
  }
}
var own = db.prepareStatement("SELECT at FROM visits WHERE id = 1").executeQuery();
own.next();
var find = db.prepareStatement("SELECT id FROM visits WHERE at = ?");
find.setTimestamp(1, own.getTimestamp(1));
System.out.print("pages gave " + seen + ", and row 1's own time finds " + all(find));
"""

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE visits(id INTEGER PRIMARY KEY, at DATETIME)")
    c.create("acme", "field")
    c.rows(
        "acme",
        "INSERT INTO visits VALUES "
        + ",".join(f"({n}, '2027-01-05 {8 + n:02}:00:00')" for n in range(1, 9)),
    )
    settle(c, "field")
    got = java(c, PAGING, "UTC" if CONTROL else "America/New_York")
    finish(got == "pages gave [1, 2, 3, 4, 5, 6, 7, 8], and row 1's own time finds [1]", got)
