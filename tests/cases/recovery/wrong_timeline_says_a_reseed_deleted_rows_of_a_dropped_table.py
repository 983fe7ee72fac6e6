"""A reseed deletes again the rows of an own table that was dropped before, and the timeline shows it."""

# H6. The lake still holds such rows, and the preview counted them as lost. The control empties the
# table before the drop.

import json
import time

from harness import finish, until
from operator_kit import CONTROL, site

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.manage("PUT", "databases/acme", {"region": "us-east"})
    s.rows("acme", "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    s.rows("acme", "INSERT INTO jobs VALUES (1), (2), (3)")
    if CONTROL:
        s.rows("acme", "DELETE FROM jobs")
    for sql in ("DROP TABLE jobs", "CREATE TABLE jobs(id INTEGER PRIMARY KEY)"):
        s.rows("acme", sql)
    s.manage("GET", "history/acme/timeline?to=now")
    backup = s.back_up()
    s.rows("acme", "INSERT INTO jobs VALUES (9)")
    s.manage("GET", "history/acme/timeline?to=now")
    time.sleep(3)

    s.kill("lake")
    s.put_in_store(backup)
    s.start()
    assert s.wait_for_problem("has stopped")
    steps = json.loads(s.must("lake", "reseed", "--preview", "--json"))["databases"]
    loses = [step["rows_deleted"] for step in steps if step["name"] == "acme"]
    assert until(lambda: s.cli("lake", "reseed")[0] == 0, 60)

    *_, before, reseed = s.manage("GET", "history/acme/timeline?to=now&effects=true")["records"]
    diff = s.manage("GET", f"history/acme/diff?from={before['moment']}&to={reseed['moment']}")
    shown, real = (
        [(t["table"], t["inserted"], t["deleted"]) for t in it["tables"]] for it in (reseed, diff)
    )
    finish(
        shown == real and loses == [0],
        f"expected (table, inserted, deleted) to be the diff's {real} and no row lost, got {shown} "
        f"in the timeline, and {loses} as the rows that the lake loses",
    )
