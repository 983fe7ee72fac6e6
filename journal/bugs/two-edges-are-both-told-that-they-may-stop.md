# Two edges were both told that they may stop

- **Found by:** Independent testers, which were models.
- **How it showed:** Both were stopped, and their groups failed writes.
- **Cause:** `/ready?stop` reserved nothing.
- **Fix:** A node that says yes counts as stopping for 15 s. It claims that before its last look at its peers, so of two that ask at once, at least one sees the other.
- **Cost and limits:** Whoever polls `/ready?stop` keeps that edge's peers from being told yes. `status` reserves nothing.
- **Tests:** The case `promise_two_edges_of_a_group_are_both_told_that_they_may_stop`.

A lead beside it was ruled out, by reading alone. The check ignores a dead learner, whose floor the restarted member then waits for. But the
other two voters were healthy and go on serving, and neither is told yes until the restarted one counts again.

**What it broke,** found by the tester of the fixes.

- Two edges that asked in step saw each other's claim and both withdrew, for ever. The one with the lower id now keeps its claim and looks again
  (`stop_two_edges_that_ask_to_stop_together_refuse_each_other`).
- A probe that polled one edge renewed its claim without end. After 15 s a call now waits until the claim has lapsed and the peers have had a turn
  (`stop_caller_with_no_token_keeps_every_other_edge_from_stopping`). Asking for a token would have broken the manual's loop.

That tester also judged the benchmark's wait weaker, as it now ends when either survivor may stop. Both can no longer be told so at once.
