"""With most of the catalog's voters down, the past must be read, and the gauges must tell of it."""

import re
from urllib.request import Request

from harness import DIRECT, Json, finish, now, until
from nodes import find, kill, through
from outages_kit import JOBS, attempt, catalog_members, once, regions

READ = "SELECT title FROM jobs"

with regions(3, "--auth") as first:
    members = catalog_members(first)
    c = through(first, next(it for it in find(first, "ap-south") if it not in members))
    c.publish("field", 1, JOBS)
    moments = {}
    for name, title in [("acme", "old"), ("gone", "last"), ("acme", "new")]:
        c.manage("PUT", f"databases/{name}", {"region": "ap-south", "app": "field"})
        c.rows(name, f"INSERT INTO jobs VALUES (1, '{title}')")
        moments[title] = f"{name}/at/{now()}"
        if title != "new":
            c.manage("DELETE", f"databases/{name}")
    own = c.manage("POST", "tokens", {"db": "acme", "history": True})["token"]
    record = c.manage("GET", "databases/acme")["lsn"]
    c.lake("field", "SELECT count(*) FROM jobs")
    down = list({it["region"]: it for it in members}.values())
    kill(down)

    for title, path in moments.items():
        assert c.rows(path, READ, patience=15) == [[title]], path
    assert c.rows(f"acme/at/r{record}", READ) == [["new"]]
    assert c.rows(moments["new"], READ, own) == [["new"]]
    for name in ("gone", "never"):
        assert "NOT_FOUND" in attempt(c.rows, f"{name}/at/{now()}", READ).reply
    once(c, "GET", "history/gone/timeline")

    def gauge(node: Json, name: str) -> float:
        request = Request(node["url"] + "/metrics", headers={"Authorization": f"Bearer {c.token}"})
        with DIRECT.open(request, timeout=10) as reply:
            found = re.search(rf"^tidewater_{name} (.*)$", reply.read().decode(), re.M)
        return float(found[1]) if found else 0

    up = [it for it in find(c, "edge") if it["name"] not in [one["name"] for one in down]]
    assert all(gauge(it, "least_disk_free_bytes") > 0 for it in up)
    for nodes in (up, find(c, "lake")):
        for name, count in [("edges_down", 3), ("groups_without_leader", 1)]:
            assert until(lambda: max(gauge(it, name) for it in nodes) == count, 30), name  # noqa: B023
    finish(True, "the past was read, and the gauges counted what is down")
