# A transaction committed under a clock that was known to be wrong

Found by the tester of the core. Case: `wrong_transaction_commits_under_a_clock_known_to_be_wrong`.

**How it showed.** A leader's clock was set two days ahead, and an open transaction committed before the hand-over ended. It stored a wrong `'now'`, and swept out
other clients' unexpired keys, whose repeats then ran again.

**Cause.** The log kept to the last right time, but SQL was given the wall clock.

**Fix.** SQL gets the log's time while the clock disagrees with the group's.

**Data that it reached.** Such values and repeats stand.
