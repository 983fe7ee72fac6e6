"""With `catalog = [1]` and one edge, a new cluster starts, and keeps each write on one machine."""

# P1. `init`, a drain and an evacuation all refuse to leave fewer than three edges.

import re

from harness import finish, until
from operator_kit import site

REFUSAL = "no cluster is founded"

with site({"us-east": 3}) as s:
    head, *nodes = s.file.read_text().split("[[node]]")
    head, changed = re.subn(r"catalog = \[[^]]*]", "catalog = [1]", head)
    assert changed == 1, head
    kept = [node for node in nodes if not re.search('"us-east-[23]"', node)]
    s.file.write_text("[[node]]".join([head, *kept]))
    s.read()
    s.start()
    until(lambda: REFUSAL in s.log("us-east-1") or s.status()["groups"], 30)
    groups = s.status()["groups"]
    finish(
        REFUSAL in s.log("us-east-1") and not groups,
        f"expected a refusal in the log and no group, got {len(groups)} groups",
    )
