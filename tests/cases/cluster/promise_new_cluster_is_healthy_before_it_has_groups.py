"""A new cluster is called healthy before its regions have groups, so `status --wait` returns too early."""

# The lake is started last, since groups are placed only a moment after the catalog has reached it.

from harness import finish, until
from operator_kit import site

with site({"us-east": 3, "eu-west": 3}) as s:
    s.door = "us-east-1"
    s.start("edge", "store")
    assert until(lambda: s.status()["groups"], 60)
    s.start()
    for _ in range(100_000):
        if (status := s.status())["healthy"]:
            break
    serving = {group["region"] for group in status["groups"] if group["state"] == "open"}
    finish(
        status["healthy"] and serving >= {"us-east", "eu-west"},
        f"expected open groups in both regions once it is healthy, got them in {serving}",
    )
