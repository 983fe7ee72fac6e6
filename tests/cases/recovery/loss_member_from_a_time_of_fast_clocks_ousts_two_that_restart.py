"""A folder from when the clocks were fast prevails over a restored group that restarts with it."""

# R1, P1. No member is serving, and the restored store has not heard of the lost history. So the
# group must keep both until an operator chooses. With --control the clocks are always right.

from clock_history_kit import ONE, restored_after_fast_clocks
from harness import finish

with restored_after_fast_clocks() as (s, put_back_one, lacking):
    s.kill("edge")
    put_back_one()
    s.start()
    if not s.wait_for_problem("another history"):
        finish(False, "expected status to name a dispute")
    answered = {name: ids for name, ids in lacking().items() if isinstance(ids, list)}
    ousted = [it for it in s.named("edge") if it != ONE and (s.data(it) / "parted").exists()]
    if answered or ousted:
        finish(False, f"with no operator, {ousted} gave up replicas, and clients got {answered}")
    s.destroy(ONE)
    s.start()
    s.cli("status", "--wait", 15)
    finish(not (wrong := lacking()), f"expected jobs 1 and 3 everywhere, got {wrong}")
