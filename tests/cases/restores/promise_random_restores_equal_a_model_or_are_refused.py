"""Each restore of a random history equals a simple model's, or is refused with nothing changed.

Arguments give the first seed and the number of seeds. A refusal is always safe, so a share of each
way to restore must go through too.
"""

import sys

from harness import cluster, finish
from histories_kit import WAYS, judge

first, count = map(int, sys.argv[1:3] or (0, 180))
with cluster() as c:
    outcomes, wrong = judge(c, range(first, first + count))
print(*wrong, sep="\n")
timid = [way for way in WAYS if 4 * outcomes[way, "right"] < outcomes[way, "refused"]]
finish(not wrong and not timid, f"{len(wrong)} were wrong: {sorted(outcomes.items())}")
