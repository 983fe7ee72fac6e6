# A write-off used LSNs again, and hid a loss

- **Found by:** Independent testers, which were models.
- **How it showed:** Listeners missed writes of a database that was resumed or started again. A resumed one was not among the losses.
- **Cause:** Only databases rebuilt from the lake skipped LSNs, and a target was taken not to have served.
- **Fix:** Both kinds skip. A resumed one is listed with the time of its seal.
- **Cost and limits:** A resumed one skips only from cluster version 3 on, and its listeners must read afresh.
- **Tests:** `wrong_listener_resumes_in_a_database_that_started_again_empty` and `a_database_that_was_moving_into_a_lost_region_stays_and_one_moving_out_can_be_forked`.
