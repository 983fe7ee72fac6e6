"""A folder from when the clocks were fast prevails over a restored group that restarts with it."""

# R1, P1. No member is serving, so only the times of vouching tell the two histories apart. With
# --control the clocks are always right.

from clock_history_kit import restored_after_fast_clocks
from harness import finish

with restored_after_fast_clocks() as (s, put_back_one, lacking):
    s.kill("edge")
    put_back_one()
    s.start()
    s.cli("status", "--wait", 15)
    finish(not (wrong := lacking()), f"expected jobs 1 and 3 everywhere, got {wrong}")
