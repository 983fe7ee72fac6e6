"""A database that a pause holds on a retired version refuses its writes, but takes those that name none (V1).

An open transaction delays its upgrade until the pause. If that times out first, the case starts again.
"""

from edge_kit import Stream
from harness import Failure, cluster, finish

with cluster() as c:
    for number in range(20):
        app = db = f"try-{number}"
        c.publish(app, 1, "CREATE TABLE jobs(cost)")
        c.create(db, app)
        holder = Stream(c, f"{db}/schema/1")
        holder.must("BEGIN IMMEDIATE")
        body = {"sql": "UPDATE jobs SET cost = 0", "retire_before": 2}
        c.manage("PUT", f"apps/{app}/versions/2", body)
        c.publish(app, 3, "CREATE TABLE tags(name)")
        c.manage("POST", f"apps/{app}/rollout", {"pause": True})
        holder.send("ROLLBACK")
        c.rows(db, "INSERT INTO jobs VALUES (1)")
        if c.manage("GET", f"databases/{db}")["schema_version"] == 1:
            break
    else:
        finish(False, "no transaction lasted until the pause")
    stream = Stream(c, db)
    stream.must("BEGIN", "INSERT INTO jobs VALUES (2)")
    stream.must("COMMIT")
    [old] = Stream(c, f"{db}/schema/1").send("INSERT INTO jobs VALUES (3)")
    costs = c.rows(f"{db}/schema/1", "SELECT cost FROM jobs")
is_refused = isinstance(old, Failure) and old.code == "VERSION_RETIRED"
finish(is_refused and costs == [[1], [2]], f"version 1's write got {old}, and it reads {costs}")
