# The write lock had no owner, and a record's place was checked only once it was committed

Found by a model's review of 0.5.0's design. No failure is known.

**Fix.** Taking a database's lock gives a `Key`, which its release consumes. So a second release doesn't compile, and a key from before the database left frees nothing.
The leader asserts that a record follows its database's last one before it logs it. A mistake then stops one node once, and not all three at every replay.

A missed release still hangs its database. The key can't panic when it is dropped, since a term's end drops them all.
