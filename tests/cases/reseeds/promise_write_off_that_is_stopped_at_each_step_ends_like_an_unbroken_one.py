"""A write-off that is stopped between every two of its steps, and run again each time, ends like an unbroken one.

S4 and R1. With --control it is not stopped.
"""

from harness import finish, until
from interrupted_kit import PLANT, contents, make, to_its_end
from operator_kit import CONTROL, JOBS, site
from operators_kit import quiet, said

WRITE_OFF = ("cluster", "write-off", "--recover-to", "eu-west", "--switched-off")

with site({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:
    s.environment = PLANT
    s.start()
    s.settle()
    s.publish(1, JOBS)
    make(s, "elsewhere", "us-east", 1)
    for name in ("lost", "deleted", "reused"):
        make(s, name, "ap-south", 2)
    for name in ("deleted", "reused"):
        s.manage("DELETE", f"databases/{name}")
    make(s, "reused", "ap-south", 3)
    quiet(s)
    s.destroy("ap-south")
    for name in s.named("ap-south"):
        assert until(lambda: s.cli("cluster", "declare-dead", name)[0] == 0, 90)

    stops = to_its_end(s, *WRITE_OFF)
    left, recovered = contents(s), sorted(said(s, *WRITE_OFF)["recovered"])
    jobs = {"elsewhere": [1], "lost": [2], "reused": [3]}
    finish(
        left == {"homes": jobs, "lake": jobs}
        and recovered == ["lost", "reused"]
        and (CONTROL or stops >= 12),
        f"after {stops} stops, the write-off had recovered {recovered}, and left {left}",
    )
