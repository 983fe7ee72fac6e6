"""After the store is put back, Iceberg refuses even a snapshot that it has kept, until the reseed.

P5. With --control, the store is not put back.
"""

from harness import Failure, finish, until
from operator_kit import CONTROL, JOBS
from operators_kit import put_bucket_back, query, quiet, started

with started({"us-east": 3}) as s:

    def refusal() -> str:
        try:
            s.call("GET", f"/iceberg/v1/namespaces/field@{snapshot}/tables/jobs")
        except Failure as failure:
            return str(failure)
        return ""

    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'kept')")
    snapshot = query(s, "SELECT 1")["snapshot"]
    s.manage("POST", "lake/compact", {})
    assert until(lambda: not refusal(), 60)
    backup = s.back_up()
    s.rows("acme", "INSERT INTO jobs VALUES (2, 'later')")
    quiet(s)
    if not CONTROL:
        put_bucket_back(s, backup)
        assert s.wait_for_problem("the lake has stopped", 90)
    refused = refusal()
    finish(not refused, f"the load was refused: {refused}")
