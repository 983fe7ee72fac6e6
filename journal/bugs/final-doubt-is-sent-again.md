# A keyed request was told that a healthy group had no leader

Found by the tester of the core. Cases: `promise_keyed_repeat_is_told_that_a_healthy_group_has_no_leader`.

**How it showed.** A repeated `COMMIT` with a key waited 10 s, and never heard that its transaction had committed.

**Cause.** The router sends a keyed request again after any `OUTCOME_UNKNOWN`, also one that is the home's last word.

**Fix.** The same answer twice from one leader is passed on.

**Test.** The case.
