"""A reseed whose lake node dies leaves the groups that it had stopped without service, until it is run again.

The cluster must finish that job itself. With --control the operator does.
"""

from harness import finish, until
from interrupted_kit import contents, make
from operator_kit import CONTROL, JOBS, site
from operators_kit import put_bucket_back, quiet, reseed

with site({"us-east": 3}) as s:
    s.environment = {"TIDEWATER_PLANT": "interrupt-recoveries"}
    s.start()
    s.settle()
    s.publish(1, JOBS)
    make(s, "acme", "us-east", 1)
    quiet(s)
    backup = s.back_up()
    s.rows("acme", "INSERT INTO jobs(id) VALUES (2)")
    quiet(s)
    put_bucket_back(s, backup)
    assert until(lambda: "turns.rs" in s.cli("lake", "reseed")[1], 180)
    assert s.wait_for_problem("has stopped while it is reseeded")

    s.kill("lake")
    s.environment = {}
    s.start()
    if CONTROL:
        reseed(s)
    if not until(lambda: not s.problems(), 300):
        finish(False, f"five minutes later, status has {s.problems()}")
    left = contents(s)
    finish(left == {"homes": {"acme": [1, 2]}, "lake": {"acme": [1, 2]}}, f"it left {left}")
