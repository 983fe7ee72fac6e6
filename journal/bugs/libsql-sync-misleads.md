# A libSQL sync succeeded without a write, or hid that one had committed

**Found by** independent testers of 0.4.0, which were models.

**How it showed.** Just after a sync broke off, the next brought nothing. With the lake away, a write committed and got
`UNAVAILABLE`.

**Cause.** The client asks until it gets nothing, so the first request within a second of a transaction was taken for the end
of that sync. The client also reports a failed sync as the failure of the write before it.

**Fix.** A sync is ended only after four transactions in a row. A passing failure of a request for frames is
`OUTCOME_UNKNOWN`.

**Cost.** A busy database's sync takes up to three more requests.

**Test.** `wrong_sync_after_a_broken_one_succeeds_without_a_confirmed_write` and
`loss_replicas_write_is_applied_though_it_gets_unavailable`.

**What was left.** A sync that broke off after exactly four transactions, and was followed within a second, still ended early. We argued that no reply
could mend that, since each request has only the generation and frame that the file has stored. Telling the two apart by their connection then failed
behind a proxy that shares its connections.

**That argument was wrong.** The client's source shows that it asks from a count in memory, and stores that only at a commit. So the fourth transaction is now
followed by one frame that commits nothing. Only the sync that took it can ask for the next frame, and only that request is told that nothing is left.
SQLite forgets the open frame, as after a crash.

- The client panics if it is sent to a new generation with a frame open, and a copy may be lost at just that time. So such requests are told by their
  frame's number, and one that no copy expects gets every page. A transaction repeats up to three pages to end at a number that fits.
- A quarter of the files that 0.4.1 left are at such a number, and download twice, once.
- Ending every sync so would need no count of transactions, but would lengthen each small download by two or three pages.

**Tests.** `wrong_sync_after_one_that_broke_at_its_fifth_request_brings_nothing` and `wrong_sync_behind_a_proxy_that_shares_its_connection_brings_nothing`.
