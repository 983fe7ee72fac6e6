"""An admin's token that was revoked while a region was cut off renews its lease, and reads there."""

# The edges can't tell that token from the operator's, who also has the cluster's keys. With
# --control the token is revoked before the region is cut off.

import time

from admitted_kit import IS_CONTROL
from erasure_kit import fetch
from harness import finish, until
from ops_kit import JOBS, at, create, cut_off, ids, insert, post, regions, run, settle

with regions(3, "--auth", "--lease", "10s") as c:
    c.publish("field", 1, JOBS)
    create(c, "acme", "ap-south")
    operator, former = at(c, "ap-south"), at(c, "ap-south")
    made = c.manage("POST", "tokens", {"admin": True, "name": "left the company"})
    former.token = made["token"]
    insert(former, "acme", 1)
    settle(c)
    if IS_CONTROL:
        c.manage("POST", "tokens/revoke", {"id": made["id"]})
    cut_off(c, "ap-south")
    lease_ends = time.monotonic() + 11

    def is_revoked() -> bool:
        post(c, "tokens/revoke", {"id": made["id"]})
        elsewhere = at(c, "us-east")
        elsewhere.token = former.token
        return "revoked" in str(ids(elsewhere, "acme", 0))

    assert until(is_revoked, 40), "the token was never revoked"
    time.sleep(max(0, lease_ends - time.monotonic()))

    for route in [] if IS_CONTROL else ["/v1/status", "/metrics"]:
        assert fetch(former.url, "GET", route, None, former.token)[0] == 503, f"it read {route}"
        _, said = run(operator, "token", "create", "--admin", "--keys", c.folder / "keys")
        signed = max(said.split(), key=len)
        assert fetch(former.url, "GET", route, None, signed)[0] == 200, f"nobody can read {route}"
    vouched = post(former, "cluster/vouch", {"region": "ap-south"})
    read = ids(former, "acme")
    if not vouched.get("leased") and not IS_CONTROL:
        assert "--keys FOLDER" in vouched["failure"], vouched
        forged = post(former, "cluster/vouch", {"region": "ap-south", "proof": former.token})
        assert "not a signature" in forged["failure"], forged
    outcome = run(operator, "cluster", "vouch", "ap-south", "--keys", c.folder / "keys")
    assert ids(operator, "acme") == [1], f"the operator is locked out: {outcome}"
    finish(
        not vouched.get("leased") and isinstance(read, str),
        f"expected the revoked token to grant no lease, got {vouched}, and it read {read}",
    )
