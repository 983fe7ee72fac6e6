"""After a move and a recovery, a held-back upgrade reads the move's time, unlike its replay."""

# A recovery once gave the home the time of the last record of any kind.

from harness import finish, until
from known_kit import regions
from nodes import find, kill
from ops_kit import declare_dead, post
from schemas_kit import Workspace, rebuild

CAST = rebuild("jobs", "(id INTEGER PRIMARY KEY, tag INTEGER)", "id, tag", "id, CAST(tag AS INT)")
STAMP = "ALTER TABLE jobs ADD seen; UPDATE jobs SET seen = strftime('%H:%M:%f');"
READ = "SELECT seen FROM jobs"

with regions(3, "--lakes", 1) as c:
    w = Workspace(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, tag TEXT);")
    w.write("INSERT INTO jobs VALUES (1, 'abc')")
    w.publish(CAST + STAMP)
    assert "could not upgrade" in w.attempt(READ, 2)
    w.write("INSERT INTO jobs VALUES (2, 'late')", version=1)
    c.manage("POST", "databases/acme/move", {"region": "eu-west"})
    w.rows("SELECT 1 FROM jobs", 1, w.moment())
    lost = find(c, "eu-west")
    kill(lost)
    declare_dead(c, lost)
    assert until(
        lambda: (
            "failure"
            not in post(c, "lake/write-off", {"recover_to": ["us-east"], "switched_off": True})
        ),
        60,
    )
    moment = w.moment()
    w.publish("SELECT 1;", retire_before=2)
    assert until(lambda: isinstance(w.attempt(READ, 3), list), 30)
    home, replay = w.rows(READ, 3), w.rows(READ, 3, moment)
    finish(replay == home, f"expected the replay to give the home's {home}, got {replay}")
