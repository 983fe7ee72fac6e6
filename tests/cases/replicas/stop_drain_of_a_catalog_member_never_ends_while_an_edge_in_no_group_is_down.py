"""The drain of one of the catalog's members never ends while an edge that is in no group is down.

One of six edges dies, and spares replace it in all its groups. The operator then drains another. Every
other group lets that one go within seconds, and four sound edges are left, but the catalog keeps it.
After 120 s the command gives up, and blames "a large copy". If the operator switches the edge off all
the same, the catalog elects nobody after the next power cut.

Promises: M3 (a drain frees its node) and Z2 (the catalog grows and shrinks by itself). The manual has a
drain wait only for a member that stays in the group, for a damaged page, or for a new group.

Cause: `fill_catalog` in crates/control/src/placement/catalog.rs counts the edge that is down towards
`room`, so the catalog keeps five seats. It may not seat that edge, so it fills the fifth seat from
`lost`, with the edge that is being drained.

With --control, the first edge is drained before it dies.
"""

import sys
import tempfile
from pathlib import Path

from harness import Cluster, cluster, finish, running, until
from nodes import find, kill

CATALOG = 1
PATIENCE = 45


def groups_of(c: Cluster, edge: str) -> list[int]:
    return [it["id"] for it in c.manage("GET", "status")["groups"] if edge in it["members"]]


flags = ["--edges", 6, "--lakes", 1, "--edge-threads", 1, "--replace-after", 5]
with cluster(*flags) as c, tempfile.TemporaryDirectory() as scratch:
    edges = [node["name"] for node in find(c, "edge")]
    assert until(lambda: sum(CATALOG in groups_of(c, it) for it in edges) == 5, 30)
    (dead,) = (it for it in edges if CATALOG not in groups_of(c, it))
    drained = next(it for it in reversed(edges) if it != dead)

    if "--control" in sys.argv:
        c.cli("cluster", "drain", dead).check_returncode()
    kill(find(c, dead))
    assert until(lambda: not groups_of(c, dead), 60), f"no spare replaced {dead}"

    with running(Path(scratch, "log"), "cluster", "drain", drained, "--url", c.url) as drain:
        until(lambda: drain.poll() is not None, PATIENCE)
        has_succeeded, left = drain.poll() == 0, groups_of(c, drained)

if has_succeeded:
    finish(True, f"{drained} was drained")
finish(False, f"after {PATIENCE} s, {drained} is still in the groups {left}, and {dead} is in none")
