"""A restore goes through an upsert that cuts a column short as it moves it, and mixes another into it.

Promise: C5. Cause: `Lineage` can't tell what an upsert's columns are computed from, so only counts are compared.
"""

from harness import Failure, cluster, finish
from moves_kit import DROP, OTHER, copy, moved

MOVE: str = copy(OTHER, "id, substr(payer, 1, 1) || id, cost", "1 ON CONFLICT DO NOTHING")

with cluster() as c:
    w, then = moved(c, "mixed", [MOVE + DROP], False)
    try:
        w.restore(then)
    except Failure as failure:
        finish("can't all be found" in str(failure), f"expected a refusal, got {failure}")
    finish(False, "the restore went through")
