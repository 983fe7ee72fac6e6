"""An Iceberg client that loads a table and then a newly released one gets two snapshots, with no pause."""

# P4, H4. A slow machine can make a pause, which rightly ends a series. So it tries several releases.

import itertools
import threading
import time

from connectors_kit import settle_iceberg
from harness import Cluster, Failure, call, cluster, finish, until


def load(c: Cluster, table: str) -> int | None:
    try:
        loaded = call("GET", f"{c.url}/iceberg/v1/namespaces/field/tables/{table}", None, None)
    except Failure:
        return None
    return loaded["metadata"].get("current-snapshot-id")


def poll(c: Cluster, stop: threading.Event) -> None:
    for table in itertools.cycle(["jobs", "crews"]):
        load(c, table)
        if stop.wait(0.2):
            return


with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY); CREATE TABLE crews(a);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    settle_iceberg(c, "field")
    assert until(lambda: load(c, "jobs"), 60)
    for version in range(2, 12):
        stop = threading.Event()
        polling = threading.Thread(target=poll, args=(c, stop), daemon=True)
        polling.start()
        c.publish("field", version, f"CREATE TABLE notes{version}(job INTEGER);")
        c.rows("acme", f"INSERT INTO jobs VALUES ({version})")
        c.rows("acme", f"INSERT INTO notes{version} VALUES ({version})")
        settle_iceberg(c, "field")
        stop.set()
        polling.join()
        jobs, notes = load(c, "jobs"), load(c, f"notes{version}")
        if jobs and notes and jobs != notes:
            finish(False, f"one statement has two snapshots: {jobs} and {notes}")
    time.sleep(3)
    assert load(c, f"notes{version}"), "the new table is not there after a pause"
    finish(True, "each statement had one snapshot")
