# `parted/` fills with no put-back (half open)

- **Found by:** An independent tester, which was a model.
- **How it showed:** A member that missed elections in an outage of the lake set a sound replica aside. So did a leader that returned after being declared dead.
- **Cause:** `Incarnation::child` forgets the middle of a run of ancestors that nobody vouched for, and `History::may_have_acknowledged` holds for any tail that no later leader of its incarnation has passed.
- **Fix, for the first:** The replica is still set aside. It is deleted once the member has stored a copy that includes its last entry which may hold a client's write.
- **Cost and limits:** A copy. The folder stays if the member restarts before that is stored.
- **Tests:** `a_member_that_misses_only_elections_in_an_outage_keeps_nothing_aside`, and the case `promise_member_that_misses_elections_in_an_outage_fills_parted`.

## The leader that returns (open)

Take two runs in which the leader L logs a write, the power fails, and A and B start without L, which is declared dead.

1. Neither A nor B got the write.
2. A got it, L acknowledged it, and the lake did not hear of it. A starts on an image from just before.

A commit is not synced before its reply, so all three have the same bytes and hear the same messages in both. In the second run, L has the only
copy of an acknowledged write. Dropping its tail in the first, as 0.4.0 did, destroys that copy in the second. Taking `declare-dead` for
consent to that was weighed and dropped, since a needless folder is the lesser harm. Another model has since checked this argument against the code, and it stands. Syncing each commit before its reply would part
the two runs, at a second sync for every write. `tidewater status` now names the folder.
The tests are `a_leader_whose_last_entry_no_next_leader_passed_returns_without_a_copy`, which is 0.4.0's scenario unchanged, and the case
`promise_leader_that_returns_after_being_declared_dead_fills_parted`. Both are expected to fail.
