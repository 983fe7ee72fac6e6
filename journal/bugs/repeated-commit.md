# A repeated `COMMIT` said to run a committed transaction again

Found by the tester of clients. Cases: `clients/wrong_repeated_commit_says_to_rerun_a_committed_transaction`.

**How it showed.** After a lost reply, a second `COMMIT` got `CONFLICT`, which means not applied, and a `ROLLBACK`
succeeded.

**Cause.** The home kept nothing of a transaction that had ended, and gave one answer for every id that wasn't open.

**Fix.** The request that commits an interactive transaction also writes the transaction's id into the side file, so the
mark is replicated and moved with the commit. A request that names a marked id gets `OUTCOME_UNKNOWN`, the only code
that allows for an effect, and its message says that it committed. One that comes while the commit is still running
waits for it.

**Options that lost.** Answering `OUTCOME_UNKNOWN` to every `COMMIT` of an unknown id needs no storage, but would leave
every transaction that idled or met a restart in doubt.

**Data.** Transactions that were run twice stay so. Commits from before the upgrade have no mark.

**Cost.** Each interactive transaction that writes changes one more page, and keeps about 30 bytes for as long as an
idempotency key lasts.

**Tests.** The case.
