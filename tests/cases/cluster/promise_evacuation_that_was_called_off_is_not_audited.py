"""An evacuation that has moved databases vanishes from the audit trail if the region is reopened meanwhile."""

# U1 and E1. The waiting call gets CONFLICT (control/src/evacuation.rs:80), which means that nothing was
# applied, so its entry is taken back. Here the store is down, so that the evacuation lasts. In the
# control it is left to end.

from concurrent.futures import ThreadPoolExecutor

from harness import Failure, finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-west": 3}) as s, ThreadPoolExecutor() as pool:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme", "eu-west")
    s.kill("store")

    def post(action: str) -> str:
        try:
            s.call("POST", f"/v1/regions/eu-west/{action}", {}, "us-east-1")
        except Failure as failure:
            return failure.code
        return "success"

    evacuation = pool.submit(post, "evacuate")
    assert until(lambda: s.manage("GET", "databases/acme")["region"] == "us-east", 30)
    if not CONTROL:
        pool.submit(post, "reopen")
        until(evacuation.done, 20)
    s.start()
    code = evacuation.result()
    listed = [it["action"] for it in s.manage("GET", "audit")["entries"]]
    finish(
        "evacuate" in listed,
        f"expected the call that moved acme to be listed. It got {code}, and the trail has {listed}",
    )
