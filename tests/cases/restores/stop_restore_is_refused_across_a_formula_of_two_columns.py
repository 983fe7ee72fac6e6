"""A restore needs `--with-release` across a formula from which the old values can be worked out.

Promise: C5. Cause: `can_be_solved` knows only plain sums, products and quotients.
"""

from harness import cluster, finish
from moves_kit import DROP, OTHER, copy, moved

with cluster() as c:
    w, then = moved(c, "mixed", [copy(OTHER, "id, payer, cost * (1 + id)") + DROP], False)
    w.restore_or_fail(then)
    finish(True, "the restore went through")
