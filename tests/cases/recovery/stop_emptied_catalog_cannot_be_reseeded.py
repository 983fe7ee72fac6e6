"""If the catalog's three members lose their disks and another edge doesn't, no reseed can mend it."""

# R6. recovery.md: "All members of a group were emptied: reseed, which rebuilds them from the lake."
# The control empties every edge, which is the greater loss, and is mended.

import time

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    time.sleep(3)
    (catalog,) = [group for group in s.status()["groups"] if group["id"] == 1]
    s.destroy(*(["edge"] if CONTROL else catalog["members"]))
    s.start()
    s.wait_for_problem("the catalog has stopped", 20)
    said: list[str] = []

    def reseed() -> bool:
        code, text = s.cli("lake", "reseed", "--yes")
        said.append(text.splitlines()[-1])
        return code == 0

    finish(
        until(reseed, 60) and s.cli("db", "show", "acme")[0] == 0,
        f"expected a reseed to bring the catalog back, and it said {said[-1]!r}",
    )
