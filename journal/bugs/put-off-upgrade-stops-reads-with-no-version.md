# An upgrade that is put off stops reads that name no version (partly open)

**Found by** the tester of the fixes of edges and reseeds. With the store down, a release changed more rows of a database than its buffer holds. Every read
that named no version then got `UNAVAILABLE` for as long as it was tried, though P9 says that reads go on. 0.3.0 answered them.

**Cause.** It is the cost of [a fix](write-gets-ahead-of-an-upgrade-that-waits-its-turn.md): no version means the newest, and the database can't reach that without the lake.

**Not undone,** as the old bug was worse. Letting only reads through would give a client of the new release the rows from before its migration, such as prices in
the old unit, with no error. The refusal is clear, loses nothing, and ends with the outage. Clients that name the old version are served throughout.

**What a fix would take.** The upgrade would have to commit at the home while its rows wait outside the buffer, on every member's disk, until the lake is back.
Small upgrades simply pass the buffer's cap. Letting a large one do so was considered, and not built: it would end the writes of every database on those three edges for the whole
outage, which `p9_a_backfill_that_does_not_fit_the_buffer_takes_none_of_it_and_holds_no_writer_again` forbids.

**Test.** `promise_reads_stop_in_an_outage_while_an_upgrade_is_put_off`, which holds since [previews](../previews.md). A read of the existing values that the migration changes is still refused.
