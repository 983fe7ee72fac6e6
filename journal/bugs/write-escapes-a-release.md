# A write that came after a release could get in ahead of its upgrade

**Found by** the testers of requests and of clients.

**Cases.** `loss_begin_under_a_full_buffer_is_migrated_afterwards`, `wrong_begin_under_a_full_buffer_skips_the_release`,
`wrong_write_after_a_commit_escapes_the_newest_release`. Such rows passed the release's constraints and triggers, and then went
through its migration, which could delete them.

**Cause.** A transaction asked for a pending upgrade only if writes were allowed as it began. Its later requests never asked,
not even for statements after its end.

**Fix.** A transaction that may write asks for the upgrade, however full the buffer is. If a request ends a transaction that is
older than a release, and then writes or begins another, it fails as a whole with `CONFLICT`. An upgrade can't come between two
statements of one request, and failing only the rest would let a client that sends `COMMIT; BEGIN` go on outside a transaction.

**Stored data.** Rows that a migration deleted are in history.

**Cost.** A client that pipelines past `COMMIT` runs one transaction again for each release.

**Tests.** The last case. The first two rest on timing, so `apps::a_transaction_that_begins_while_writes_are_refused_is_upgraded_first`
stands in for them. Also `apps::nothing_that_follows_a_commit_in_its_request_escapes_a_release`.
