"""A member of the catalog has a slow clock, and refuses a valid token as dated ahead."""

# In the control the clock is right.

from admitted_kit import IS_CONTROL
from harness import cluster, finish
from nodes import find, through
from ops_kit import attempt
from record_kit import wrong_clock

with cluster("--auth") as c:
    c.create("acme")
    node = find(c, "us-east-3")[0]
    holder = through(c, node)
    holder.token = c.manage("POST", "tokens", {"db": "acme"})["token"]
    with wrong_clock(c, node, 0 if IS_CONTROL else -3600):
        got = attempt(holder, "acme", "SELECT 1")
        finish(got == [[1]], f"expected a row, got {got}")
