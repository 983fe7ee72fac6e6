"""Edges whose lease has ended still take an admin's token that was revoked, and what it does there spreads.

This is KB21. Nodes that are cut off can't know of a revocation within their lease, but afterwards they
must not guess. crates/tidewater/src/leases.rs calls `Authority::set_has_lease_ended` only on lake nodes,
and `revoke` in crates/gateway/src/tokens.rs needs no other node. So the revoked token voids another
admin's token, on every node once the link is back.

With --control, no link is cut.
"""

import nodes
from erasure_kit import CONTROL, fetch
from harness import finish, until

with nodes.three_regions("--auth", "--lease", "10s") as c:
    dismissed, other = (c.manage("POST", "tokens", {"admin": True}) for _ in range(2))
    c.manage("PUT", "databases/acme", {"region": "eu-west"})
    edge = nodes.leader(c, "acme")["url"]

    def serves() -> bool:
        return (
            fetch(edge, "POST", "/db/acme/v1/execute", {"stmt": {"sql": "SELECT 1"}}, c.token)[0]
            == 200
        )

    assert serves()
    if not CONTROL:
        for side in ["us-east", "ap-south", "lake"]:
            nodes.dev(c, "cut", "eu-west", side)
    c.cli("token", "revoke", "--id", dismissed["id"])
    assert fetch(c.url, "GET", "/v1/apps", None, dismissed["token"])[0] == 401
    assert CONTROL or until(lambda: not serves(), 60)

    status, _ = fetch(edge, "POST", "/v1/tokens/revoke", {"id": other["id"]}, dismissed["token"])
    nodes.dev(c, "heal")
    is_void = until(lambda: fetch(c.url, "GET", "/v1/apps", None, other["token"])[0] == 401, 15)
    finish(
        not is_void,
        f"the revoked token's call got {status}, and the other admin's token is void: {is_void}",
    )
