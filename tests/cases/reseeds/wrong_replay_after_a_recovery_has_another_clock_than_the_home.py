"""After recoveries, the past of an upgrade that reads the clock may differ from what the home then commits.

A version's clock goes by the database's last write, and the lake's search for that stops where records were skipped.

With --control, the edges keep their disks.
"""

from harness import finish
from operator_kit import CONTROL, JOBS
from operators_kit import quiet, reseed, rollout, stage, started

READ = "SELECT note FROM jobs"

with started({"us-east": 3}) as s:
    s.publish(1, JOBS)
    for db in ["idle", "busy", "pilot"]:
        s.create(db)
        s.rows(db, "INSERT INTO jobs(id) VALUES (1)")
    stage(s, 2, "UPDATE jobs SET note = strftime('%H:%M:%f');", "pilot")
    s.rows("busy", "UPDATE jobs SET note = 'written since the release'")
    quiet(s)
    for _ in range(0 if CONTROL else 2):
        s.destroy("edge")
        s.start()
        reseed(s)
        s.settle()
    quiet(s)
    moment = s.manage("GET", "lake")["snapshot"]
    rollout(s, percent=100)
    differing = []
    for db in ["idle", "busy"]:
        home = s.rows(f"{db}/schema/2", READ)
        s.must("db", "create", f"{db}-copy", "--region", "us-east", "--from", f"{db}@{moment}")
        replayed = s.rows(f"{db}-copy/schema/2", READ)
        print(db, home, replayed)
        differing += [db] * (home != replayed)
    finish(not differing, f"these differ from their replays: {differing}")
