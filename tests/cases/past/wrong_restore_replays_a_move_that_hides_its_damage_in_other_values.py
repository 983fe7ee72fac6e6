"""A restore goes through a release that cuts a column short as it moves it, and mixes another into it."""

# The new column is computed from the old one, and has as many different values. So has a sound
# `payer || id`, and only the conversion's inverse would tell the two apart.

from harness import Failure, cluster, finish
from moves_kit import DROP, OTHER, copy, moved

with cluster() as c:
    w, then = moved(c, "mixed", [copy(OTHER, "id, substr(payer, 1, 1) || id, cost") + DROP], False)
    try:
        w.restore(then)
    except Failure as failure:
        finish("can't all be found" in str(failure), f"expected a refusal, got {failure}")
    finish(False, "the restore went through")
