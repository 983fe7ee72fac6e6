"""`status` stops naming an edge outside a jurisdiction once that edge restarts, although its log still has the rows.

J3: `status` names each edge outside that holds a copy. While a member of its own groups is down, an edge that has left a
jurisdiction's groups can't purge its log, and `status` rightly says so. After a restart it has the same rows, and is not named.

An edge must find out at its start which of the groups that it has left are still in its log.

With --control the edge doesn't restart.
"""

import time
from contextlib import suppress

from erasure_kit import SECRET
from harness import finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:

    def outside() -> list[str]:
        found, edges = [], set(s.named("edge")) - set(s.named("eu-west"))
        for file in (it for name in sorted(edges) for it in s.data(name).rglob("*")):
            with suppress(OSError):
                if SECRET.encode() in file.read_bytes():
                    found.append(str(file.relative_to(s.folder)))
        return found

    s.edit("spanning_regions = []", 'spanning_regions = ["eu-west"]')
    s.edit("[edge]", "[edge]\nthreads = 1")
    s.start()
    s.settle()
    s.publish(1, JOBS)
    for n in range(6):
        s.create(f"shop-{n}", "eu-west")
        s.rows(f"shop-{n}", f"INSERT INTO jobs VALUES (1, '{SECRET}')")
    assert until(outside, 30)
    s.kill("us-east-3")
    s.create("local", "us-east")
    s.rows("local", "INSERT INTO jobs VALUES (1, 'local')")
    s.edit("keys =", 'jurisdictions = { eu = ["eu-west"] }\nkeys =')
    s.wait_for_problem("is outside jurisdiction", 15)
    assert until(lambda: "holds copies" not in str(s.problems()), 60)
    keeper = next(it for it in ("us-east-2", "us-east-1") if it in str(outside()))
    assert s.wait_for_problem(f"{keeper} is outside jurisdiction")
    if not CONTROL:
        s.stop(keeper)
        s.start(keeper)
    time.sleep(30)
    files, is_named = (
        [it for it in outside() if keeper in it],
        f"{keeper} is outside" in str(s.problems()),
    )
    finish(
        is_named or not files,
        f"{keeper} is {'' if is_named else 'not '}named, and has the rows in {files}",
    )
