"""After a restore, one folder from when the clocks were fast makes the other two give up theirs."""

# R1, P1. The lost history was vouched for an hour ahead, and so seems the later of the two. With
# --control the clocks are always right.

from clock_history_kit import restored_after_fast_clocks
from harness import finish

with restored_after_fast_clocks() as (s, put_back_one, lacking):
    put_back_one()
    s.start()
    s.cli("status", "--wait", 20)
    finish(not (wrong := lacking()), f"expected jobs 1 and 3 everywhere, got {wrong}")
