"""A held-back upgrade reads the time of a later move, so its replay gives other rows."""

from harness import finish, until
from known_kit import regions
from schemas_kit import Workspace, rebuild

CAST = rebuild("jobs", "(id INTEGER PRIMARY KEY, tag INTEGER)", "id, tag", "id, CAST(tag AS INT)")
STAMP = "ALTER TABLE jobs ADD seen; UPDATE jobs SET seen = strftime('%H:%M:%f');"
READ = "SELECT seen FROM jobs"

with regions(2) as c:
    w = Workspace(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, tag TEXT);")
    w.write("INSERT INTO jobs VALUES (1, 'abc')")
    w.publish(CAST + STAMP)
    assert "could not upgrade" in w.attempt(READ, 2)
    w.write("INSERT INTO jobs VALUES (2, 'late')", version=1)
    moments = [w.moment()]
    other = next(it["region"] for it in c.layout["nodes"] if it["region"] not in (c.region, None))
    c.manage("POST", "databases/acme/move", {"region": other})
    moments.append(w.moment())
    w.publish("SELECT 1;", retire_before=2)
    assert until(lambda: isinstance(w.attempt(READ, 3), list), 30)
    home, replays = w.rows(READ, 3), [w.rows(READ, 3, at) for at in moments]
    finish(replays == [home] * 2, f"expected each replay to give the home's {home}, got {replays}")
