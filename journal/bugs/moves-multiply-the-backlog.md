# Moves in an outage multiplied a database's backlog

Found by the tester of the core. Case: `promise_moves_in_an_outage_multiply_the_backlog`. Eight moves turned 1 MB of writes into a full
share of a 64 MiB buffer. Nothing was lost, and the lake dropped the copies.

**Cause.** A target kept every record that it was sent, even those that it still had from an earlier stay, or from a move that
was cut short, and the next move sent all the copies.

**Fix.** A group gets a database's records in order, so it or the lake has all that come before the last one in its buffer. The target's leader
looks that one up, and logs only what is later (`edge/src/moves/overlap.rs`). It leaves nothing out while a reseed has voided records of its own.

**Options that lost.** Dropping copies as the entry is applied would number a queue differently on members that had applied more or less
of an earlier release's log. Going by the epoch in which the database left misses the moves that were cut short.

**Data that it reached.** Copies stay where they are until the lake has them, and no move takes them along. No format changed.

**Cost.** A target may read one block of its spool for each database in a parcel. An offer that is sent again before the first is committed can still be kept twice.

**Tests.** The case. In the edge's scenarios: `p9_moves_back_and_forth_in_an_outage_keep_one_copy_of_each_record`, and the two tests after it.
