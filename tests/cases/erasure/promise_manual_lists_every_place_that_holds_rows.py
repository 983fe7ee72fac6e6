"""No node keeps rows in a place that the list in docs/erasing.md lacks.

ER3. A cache that nobody had thought of has outlived an erasure before. Whoever gives a node another folder must
add it to that list, and so must say what rids it of an erased database.
"""

import os
import re
from contextlib import suppress
from pathlib import Path

import nodes
from erasure_kit import JOBS, SECRET, fetch
from harness import CHECKOUT, Json, cluster, finish, now

NAMELESS = "files with no name"
FILL = f"""WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 4000)
    INSERT INTO jobs(note) SELECT hex(randomblob(200)) || '{SECRET}' FROM c"""


def listed() -> set[tuple[str, str]]:
    manual = (CHECKOUT / "docs/erasing.md").read_text()
    rows = re.findall(r"^\| (edge|lake|store) \| (.*?) \|", manual, re.M)
    return {(role, it.strip("`")) for role, places in rows for it in places.split(", ")}


def places(node: Json) -> set[tuple[str, str]]:
    """Its folders, the other files that have rows, and whether it has files with no name."""
    found = set()
    for path in Path(node["dir"]).iterdir():
        with suppress(OSError):
            if path.is_dir():
                found.add(f"{path.name}/")
            elif SECRET.encode() in path.read_bytes():
                found.add(path.name)
    for file in Path(f"/proc/{node['pid']}/fd").iterdir():
        with suppress(OSError):
            target = Path(os.readlink(file))
            if target.name.startswith("#") and target.parent == Path(node["dir"]):
                found.add(NAMELESS)
    return {(node["role"], place) for place in found}


with cluster("--lakes", 1) as c:
    c.publish("field", 1, JOBS)
    c.create("acme", "field")
    c.rows("acme", FILL)
    before = now()
    c.rows("acme", FILL)
    c.lake("field", "SELECT count(*) FROM jobs")
    seen = set()
    for step in (
        lambda: c.manage("POST", "lake/compact", {}),
        lambda: c.lake("field", "SELECT max(note) FROM jobs"),
        lambda: c.rows(f"acme/at/{before}", "SELECT max(note) FROM jobs"),
        lambda: fetch(c.url, "GET", "/v1/history/acme/export"),
        lambda: c.manage("POST", "history/acme/restore", {"at": before}),
        lambda: c.publish("field", 2, "UPDATE jobs SET note = note || '.'"),
        lambda: c.rows("acme/schema/2", "SELECT max(note) FROM jobs"),
    ):
        step()
        for node in nodes.find(c, "edge", "lake", "store"):
            seen |= places(node)
    assert {("edge", "log/"), ("lake", "history/")} <= seen, seen
    finish(seen <= listed(), f"the list lacks {sorted(seen - listed())}")
