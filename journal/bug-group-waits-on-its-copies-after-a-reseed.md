# A group can still wait on its copies after a reseed (open)

**Found by** the tester of the operator's tools, three times at a load average near 100, and not in 96 more runs. Folders and the store were put back, and the reseed succeeded. One group then served nothing, and `status` said that it had started on copies.

**Likely cause.** Only a leader that sees its own `Rejoin` applied vouches for the group. In both logs the lead passed to another member just then. The reseed doesn't wait for the group to be vouched for.

**Not attempted,** and there is no test, as it could not be made to recur.
