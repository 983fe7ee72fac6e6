"""An admin's or an app's token that is made at a node with a fast clock outlives its life at every node.

This breaks A4, that tokens expire, and the guarantee that a wrong clock is corrected. It is not the known fault of
`check_expiry`: the nodes that take the token have right clocks, and the wrong one may be long mended. With a slow clock
the new token has expired already (A2). `NewToken::scope_and_date` in crates/gateway/src/tokens.rs dates all but a
database's tokens by `Timestamp::now()`, and not by the cluster's time. With `--control` the edge's clock is right.

The cause that is given here is that of 0.5.0, and has been mended. See
journal/bugs/wrong-clock-misjudges-tokens.md.
"""

import sys
import time

from harness import Failure, cluster, finish
from nodes import find, through
from record_kit import wrong_clock

with cluster("--lakes", 1, "--auth") as c:
    c.publish("crm", 1, "CREATE TABLE t(n)")
    c.create("acme", "crm")
    edges = find(c, "edge")
    with wrong_clock(c, edges[2], 0 if "--control" in sys.argv else 7200):
        token = through(c, edges[2]).manage("POST", "tokens", {"app": "crm", "expires": "2s"})
        time.sleep(6)
        try:
            through(c, edges[0]).rows("acme", "INSERT INTO t VALUES (1)", token["token"])
        except Failure as failure:
            finish(failure.status == 401, f"the token got: {failure}")
        finish(
            False,
            f"a token for 2 s wrote after 6 s at an edge with a right clock, and lasts until {token['expires_at']}",
        )
