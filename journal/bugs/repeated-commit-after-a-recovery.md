# After a recovery, a repeated COMMIT said that it had not been applied

Found by the tester of the core. Cases: `wrong_repeated_commit_is_told_no_after_recovery`.

**How it showed.** The recovered database had the transaction, and the second `COMMIT` got `CONFLICT`.

**Cause.** The marks of commits are in the side file, which the lake doesn't have.

**Fix.** A transaction's id now names its epoch, and a recovery notes its own. An earlier transaction gets
`OUTCOME_UNKNOWN`, and later ones are answered as before. Shipping the marks was rejected unbuilt: it would add 30 bytes
to each such record in the lake, to spare one read after a region is lost.

**Cost.** A recovered database has a side file. A transaction that was open at a recovery is in doubt, not refused.

**Test.** The case.
