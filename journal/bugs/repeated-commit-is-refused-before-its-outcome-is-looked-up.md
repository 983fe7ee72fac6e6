# A repeated COMMIT was refused before its outcome was looked up

**Found by** an independent tester, a model, by reading. **Tests:**
`a_sealed_database_tells_the_outcome_only_of_its_own_epochs_commits` and
`a_repeated_commit_is_told_its_outcome_while_an_upgrade_is_put_off`.

**Cause.** The home first asked whether the database was sealed or an upgrade put off. Those refusals say
that nothing was applied.

**Fix.** A request whose transaction is no longer open goes straight to the lookup, which runs no SQL of the client's. A sealed
database doesn't judge a transaction of a later epoch, which its next home may have committed.

**Ruled out.** A withdrawal was suspected too. On a real cluster without the fix, the repeat was told its outcome, as a version that
the database has reached is not refused that early.

**Cost.** None is known.
