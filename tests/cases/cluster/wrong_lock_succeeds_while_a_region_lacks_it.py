"""With a region down, a plain release succeeds and names it. A lock or a retirement must not."""

# Once the region is back, its clients of the new version must never be told that there is none.

from concurrent.futures import ThreadPoolExecutor

from harness import Json, finish, until
from nodes import find, kill, start
from outages_kit import JOBS, attempt, can_create, once, regions

UNKNOWN = "OUTCOME_UNKNOWN"
# Each app's releases from version 2 on, and whether each may succeed.
RELEASES: dict[str, list[tuple[Json, bool]]] = {
    "plain": [({}, True), ({"locked": False, "retire_before": 1}, True)],
    "locks": [({"locked": True}, False), ({"locked": True}, False)],
    "retires": [({"retire_before": 2}, False), ({"retire_before": 2}, False)],
    "goes-on": [({"locked": True}, False), ({}, True)],
}

with regions(3) as c, ThreadPoolExecutor() as pool:
    for name in RELEASES:
        c.publish(name, 1, JOBS)
    c.manage("PUT", "databases/south", {"region": "ap-south", "app": "plain"})
    down = find(c, "ap-south")
    kill(down)
    assert can_create(c, "us-east", 30)

    def release(app: str) -> None:
        for version, (body, may_succeed) in enumerate(RELEASES[app], 2):
            done = attempt(once, c, "PUT", f"apps/{app}/versions/{version}", {"sql": ""} | body)
            said = str(done.reply["groups_behind"] if done.is_ok else done.reply)
            assert done.is_ok == may_succeed and "ap-south" in said, (app, version, done)
            assert done.is_ok or UNKNOWN in said, (app, version, done)

    list(pool.map(release, RELEASES))
    start(c, down)
    refusals = []

    def is_served() -> bool:
        read = attempt(c.rows, "south/schema/3", "SELECT * FROM jobs")
        refusals.extend([] if read.is_ok else [read.reply])
        return read.is_ok

    assert until(is_served, 60), refusals[-1]
    c.manage("PUT", "apps/locks/versions/3", {"sql": "", "locked": True})
    denials = [it for it in refusals if "NOT_FOUND" in it]
    finish(not denials, f"only locks and retirements waited for the region; denials: {denials[:1]}")
