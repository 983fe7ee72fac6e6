# Moves in an outage multiply a database's backlog (open)

Found by the tester of the core. Case: `promise_moves_in_an_outage_multiply_the_backlog`. Eight moves turned 1 MB of writes into a full
share of a 64 MiB buffer. Nothing is lost, and the lake drops the copies.

**Cause.** A target keeps every record that it is sent, even those that it still has from an earlier stay, and the next move sends all the copies.

**State.** No fix has been tried. `p9_moves_back_and_forth_in_an_outage_keep_one_copy_of_each_record` is expected to fail.
