"""Two members of a group are in one zone, so its databases stop with that zone."""

import re

from harness import finish, until
from operator_kit import JOBS, site

with site({"us-east/a": 2, "us-east/b": 1}) as s:

    def warnings() -> list[str]:
        return [it["what"] for it in s.manage("GET", "status")["warnings"] if "zone" in it["what"]]

    # The groups are founded before the nodes have zones.
    with_zones = s.file.read_text()
    s.file.write_text(re.sub(r"zone = .*\n", "", with_zones))
    s.start()
    s.settle()
    s.publish(1, JOBS)
    names = [f"shop-{n}" for n in range(6)]
    for name in names:
        s.create(name)
        s.rows(name, "INSERT INTO jobs VALUES (1, 'before')")
    assert not warnings()
    s.stop("edge")
    s.file.write_text(with_zones)
    s.start()
    assert until(lambda: any("zone a in us-east" in it for it in warnings()), 60)

    def are_apart() -> bool:
        status = s.status()
        zones = {node["name"]: node["zone"] for node in status.get("nodes", [])}
        homes = [group["members"] for group in status["groups"] if group["region"]]
        return status["healthy"] and all(len({zones[m] for m in it}) == 3 for it in homes)

    s.init("--edge", "us-east/c=127.0.0.1")
    s.start()
    assert until(lambda: s.cli("cluster", "add", "us-east-4")[0] == 0, 60)
    assert until(are_apart, 90), s.status()["groups"]
    s.kill("us-east-1", "us-east-2")
    found = [s.ids(name, 30, "us-east-3") for name in names]
    finish(found == [[1]] * 6, f"without zone a, the databases have {found}")
