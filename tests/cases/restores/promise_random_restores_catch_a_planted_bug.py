"""The model of restores catches a planted bug in the followers, and one in the rule of identity."""

import os

from harness import cluster, finish
from histories_kit import WAYS, judge

NARROW = [seed for seed in range(120) if WAYS[seed % len(WAYS)] in ("table", "deleted")]

caught = {}
for bug in ("ignore-followers", "trust-an-equal-key"):
    os.environ["TIDEWATER_PLANT"] = bug
    with cluster() as c:
        caught[bug] = len(judge(c, NARROW)[1])
finish(all(caught.values()), f"of {len(NARROW)} histories, these were wrong: {caught}")
