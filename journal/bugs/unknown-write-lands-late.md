# A write landed after a read had found nothing

**Found by** the review of 0.3.0. **Cases:** `wrong_unknown_write_lands_after_read_finds_none`,
`wrong_retry_is_refused_and_first_try_lands`.

**Cause.** Across a cut, the node that had passed a write on gave up after 5 s and said `OUTCOME_UNKNOWN`. Its call had no
deadline, and committed when the link healed. A client that read first, as the manual says, then paid twice.

**Fix.** A lease of 3 s, on steady clocks (`crates/net/src/lease.rs`). The two ends of a connection tell each other their clocks.
While a caller waits, it keeps saying what the leader's clock reads at least, so a renewal that is held up gains nothing. The
leader checks the lease in the step that logs the commit, for small, staged and large writes alike. A caller that has given up
waits the lease out before it says `OUTCOME_UNKNOWN`, or sends a keyed write again. From then on the write is either in a
leader's log ahead of any later read, or never will be. A write whose lease lapsed while its caller still waits is sent again.

This needs steady clocks whose rates are within 0.1% of each other, and no agreement on the time. If one stands still, the next
renewal shows it and the connection is closed.

**Not chosen.** A check on arrival passes both cases, but a write can wait for a lock, or run, for a minute after it. Not waiting
when the leader's port refuses connections would speed up failover, but a firewall can refuse too.

**What it can't cover.** A client whose own connection broke was told nothing. It needs an `Idempotency-Key`, or a unique key.

**Stored data.** Writes that were applied twice stay.

**Cost.** A write that is under way when its leader dies gets its answer, or its second try, after 3.2 s at the earliest. A
`COMMIT` loses its transaction if the node that passes it on stalls for 3 s. There are two new kinds of frame.

**Tests.** The cases rest on timing. In their place: `a_write_commits_only_if_its_lease_lasts_until_it_is_logged` in the edge's
scenarios, `a_write_in_doubt_is_neither_reported_nor_sent_again_while_its_lease_may_last` in the router's tests,
`a_lease_is_renewed_for_as_long_as_its_caller_waits` in the network's, and the test in `lease.rs`.

**What the fix broke.** A tester found that renewals queued behind large requests, so over a slow link each large write arrived
with its lease run out, and was sent again for ever. The call's stand-in on the fast connection now renews it, with a third new
kind of frame. Test: `stop_large_writes_over_a_slow_link_outlive_their_lease`.
That case first failed one run in six before its load began: its relay hung up on a request while the node behind it was still
starting. The relay's set-up now waits for the node to listen. The case's load, times and checks are unchanged.
