# A large upgrade stops reads in an outage (open)

Found by the testers and the review of 0.3.0. Cases: `promise_large_upgrade_stops_reads_in_outage`.

**Cause.** Reads wait for the upgrade, which waits for its turn for as long as the store is out of reach.

**State.** No fix has been tried.
