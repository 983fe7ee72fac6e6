"""An emptied catalog can't be rebuilt, if it has changed its members since the cluster was made."""

# R6. recovery.md: "All members of the catalog were emptied: reseed with --yes". It is founded again on
# the nodes that `catalog` in the file names (control/src/reseed.rs, `refound_catalog`). One of those has
# left it since, as when a third region is added, and still remembers that. The new group then never has
# a leader, and each later reseed takes it for an existing catalog. In the control no member has changed.

import time

from harness import finish, until
from operator_kit import CONTROL, JOBS, hosts, site

with site({"us-east": 3, "eu-west": 3} | ({"ap-south": 3} if CONTROL else {})) as s:

    def catalog() -> list[str]:
        return [m for group in s.status()["groups"] if group["id"] == 1 for m in group["members"]]

    s.start()
    s.settle()
    if not CONTROL:
        s.init("--edge", f"ap-south={hosts(3)}")
        time.sleep(2)
        s.start()
        for node in s.named("ap-south"):
            assert until(lambda node=node: s.cli("cluster", "add", node)[0] == 0, 60)
    assert until(lambda: any("ap-south" in member for member in catalog()), 30)
    s.publish(1, JOBS)
    s.create("acme")
    s.lake("SELECT 1")
    time.sleep(5)
    s.settle()

    s.destroy(*catalog())
    s.start()
    time.sleep(10)
    for _ in range(4):
        code, said = s.cli("lake", "reseed", "--yes")
        if code == 0:
            break
    finish(
        code == 0 and s.cli("db", "show", "acme")[0] == 0,
        f"expected a reseed to bring the catalog back, and it said {said.splitlines()[-1]!r}",
    )
