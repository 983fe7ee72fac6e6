# A read at a time has a later write and lacks an earlier one

**Fixed** by [one time for the cluster](../cluster-time.md), as far as clocks can be measured. What is left is `wrong_read_at_a_time_reorders_writes_within_the_uncertainty`.

**Found by** the tester of the core.

**How it shows.** One home's clock is 100 ms ahead. A client writes there, gets its reply, and writes to another home. A query at a moment just after both replies has only the
second write. The manual promised their order with no condition.

**Cause.** A commit's time is its leader's clock. Nothing passes between the two groups but the client.

**Why it is not fixed.** The second home could only learn the first one's time from the client, and unmodified clients carry nothing between databases. So the first reply would have
to wait until every clock has passed its time. No node knows how far other groups' clocks are, and the tolerance within one group is 500 ms, which would be added to every write.
Neither was built.

**Test.** `wrong_read_at_a_time_has_later_write_without_earlier`.
