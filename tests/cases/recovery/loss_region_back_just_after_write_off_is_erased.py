"""A region that returns just after its write-off has ended has its unconfirmed writes erased."""

# R7. recovery.md: "Those writes stay on its disks", and `db export --written-off` gets them. The
# command has succeeded before the region comes back. That must be within the driver's current
# round, which happens in about half of the tries. In the control it comes back 10 s later.

import signal
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from harness import finish, until
from operator_kit import CONTROL, IDS, JOBS, Site, site


def exported_after_return(s: Site) -> list[int] | str:
    def declare_dead(node: str) -> None:
        assert until(lambda: s.cli("cluster", "declare-dead", node)[0] == 0, 60)

    s.edit("catalog = ", 'lease = "10s"\ncatalog = ')
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme", "eu-west")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)", door="eu-west-1")
    s.lake("SELECT 1")
    s.stop("lake")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (2)", door="eu-west-1")
    s.send(signal.SIGSTOP, "eu-west")
    s.start("lake")
    with ThreadPoolExecutor() as pool:
        list(pool.map(declare_dead, s.named("eu-west")))
    assert until(lambda: s.cli("cluster", "write-off", "--recover-to", "us-east")[0] == 0, 60)
    time.sleep(10 if CONTROL else 0)
    s.send(signal.SIGCONT, "eu-west")
    time.sleep(15)  # edges look for retired groups every 10 s

    file = s.folder / "acme.sqlite"
    code, said = s.cli("db", "export", "acme", file, "--written-off")
    if code:
        return said
    with closing(sqlite3.connect(file)) as copy:
        return [n for (n,) in copy.execute(IDS)]


for _ in range(2 if CONTROL else 5):
    with site({"us-east": 3, "eu-west": 3, "ap-south": 3}) as fresh:
        got = exported_after_return(fresh)
    if got != [1, 2]:
        break
finish(got == [1, 2], f"expected [1, 2] in the written-off copy, got {got!r}")
