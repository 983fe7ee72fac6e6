# Python's connection failed for good at a node of 0.4.0

**Found by** an independent tester, which was a model. The fix for a script's open savepoint made it.

**Cause.** New nodes sent the client to `/in/none` before the update was finalized. 0.4.0 can't read that, and so never gave the plain URL back.

**Fix.** That URL is given out only from cluster version 3.

**Cost.** Until then, a write with `RETURNING` after such a script commits by itself, as in 0.4.0.

**Test.** `stop_pythons_marked_url_fails_for_good_at_an_old_node`, which needs 0.4.0 and so doesn't run in CI.
