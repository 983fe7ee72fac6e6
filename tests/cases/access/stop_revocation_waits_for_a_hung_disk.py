"""`token revoke` at a node whose disk hangs never answers.

It must say that this node has yet to store the revocation, which holds meanwhile. A pipe that nobody reads
stands in for the file on that disk. With --control nothing hangs.
"""

import json
import os
import sys

from erasure_kit import fetch
from harness import cluster, finish
from nodes import find

CONTROL = "--control" in sys.argv

with cluster("--lakes", 1, "--auth") as c:
    made, edge = c.manage("POST", "tokens", {"support": True}), find(c, "edge")[0]
    if not CONTROL:
        os.mkfifo(c.folder / edge["dir"] / "revoked-1")
    status, reply = fetch(edge["url"], "POST", "/v1/tokens/revoke", {"id": made["id"]}, c.token)
    code = json.loads(reply or "{}").get("code")
    used, _ = fetch(edge["url"], "GET", "/v1/databases", None, made["token"])
    finish(
        (status == 200 if CONTROL else code == "OUTCOME_UNKNOWN") and used == 401,
        f"revoking gave {status} {reply!r}, and the token then got {used}",
    )
