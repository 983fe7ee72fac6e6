"""An edge whose disk hangs stays ready and goes on leading, and no spare takes its place."""

from harness import finish, until
from nodes import find
from outages_kit import JOBS, hung_disk, is_ready, regions

with regions(1, "--edges", 4, "--replace-after", 5, disks_can_hang=True) as c:
    c.publish("field", 1, JOBS)
    names = [f"shop-{n}" for n in range(6)]
    wanted = [{"name": name, "region": "us-east", "app": "field"} for name in names]
    c.manage("POST", "databases", {"databases": wanted})
    c.cli("status", "--wait", 60).check_returncode()

    def holders(role: str) -> str:
        groups = c.manage("GET", "status")["groups"]
        return " ".join(str(it[role]) for it in groups if it["region"])

    (sick,) = find(c, holders("leader").split()[0])
    others = [it for it in find(c, "us-east") if it["role"] == "edge" and it != sick]
    with hung_disk(sick, "all"):
        stands_aside = until(
            lambda: not is_ready(sick) and sick["name"] not in holders("leader"), 20
        )
        for name in names:
            c.rows(name, "REPLACE INTO jobs VALUES (1, 'meanwhile')")
        is_replaced = until(lambda: sick["name"] not in holders("members"), 60)
        ready = sum(map(is_ready, others))
        finish(
            stands_aside and is_replaced and ready == 3,
            f"it stood aside: {stands_aside}; it was replaced: {is_replaced}; "
            f"{ready} of the 3 other edges are ready",
        )
