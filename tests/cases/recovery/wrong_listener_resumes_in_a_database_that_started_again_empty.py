"""A database that never reached the lake starts again empty after a write-off.

If its LSNs start again too, a listener resumes among the new records: it keeps the lost rows, and
misses new ones. In the control, the lake has every write in time.
"""

import json
import sys
import urllib.error

import nodes
from harness import DIRECT, finish, now

CONTROL = "--control" in sys.argv


def listen(url: str, after: int, last_job: int, jobs: list[int]) -> int:
    """Adds the jobs that it hears of, and gives the cursor after the last."""
    with DIRECT.open(f"{url}/db/acme/changes?after={after}", timeout=60) as lines:
        for line in lines:
            if line.startswith(b"data:"):
                event = json.loads(line[5:])
                jobs += [change["key"]["id"] for change in event["changes"]]
                if last_job in jobs:
                    return int(event["lsn"])
    raise AssertionError("the stream ended")


with nodes.three_regions() as c:
    if not CONTROL:
        nodes.dev(c, "cut", "ap-south", "lake")
    c.manage("PUT", "databases/acme", {"region": "ap-south"})
    home = nodes.through(c, nodes.leader(c, "acme"))
    home.rows("acme", "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    for job in (2, 3):
        home.rows("acme", f"INSERT INTO jobs VALUES ({job})")
    heard: list[int] = []
    cursor = listen(c.url, 0, 3, heard)
    if CONTROL:
        c.rows(f"acme/at/{now()}", "SELECT 1")

    lost = nodes.find(c, "ap-south")
    nodes.kill(lost)
    for node in lost:
        c.manage("POST", f"nodes/{node['name']}/declare-dead", {})
    c.cli("cluster", "write-off", "--switched-off", "--recover-to", "us-east").check_returncode()
    c.rows("acme", "CREATE TABLE IF NOT EXISTS jobs(id INTEGER PRIMARY KEY)")
    for job in (4, 5, 6):
        c.rows("acme", f"INSERT INTO jobs VALUES ({job})")
    held = [job for [job] in c.rows("acme", "SELECT id FROM jobs")]
    try:
        listen(c.url, cursor, 6, heard)
    except urllib.error.HTTPError as refusal:
        finish(refusal.code == 410, f"the cursor is refused with {refusal.code}")
    finish(heard == held, f"the listener went on, and has {heard} where the home has {held}")
