"""A restore goes through a join that cuts a column short as it moves it, and mixes another into it.

Promise: C5. Cause: `Lineage` can't tell what a join's columns are computed from, so only counts are compared.
"""

from harness import Failure, cluster, finish
from moves_kit import DROP, OTHER, moved

MOVE: str = f"""CREATE TABLE bills({OTHER}); INSERT INTO bills
SELECT i.id, substr(payer, 1, 1) || p.who, cost FROM invoices i LEFT JOIN papers p USING (id);"""

with cluster() as c:
    w, then = moved(c, "mixed", [MOVE + DROP], False)
    try:
        w.restore(then)
    except Failure as failure:
        finish("can't all be found" in str(failure), f"expected a refusal, got {failure}")
    finish(False, "the restore went through")
