# A commit after a suspension was dated before it

- **Found by:** Independent testers, which were models.
- **How it showed:** A read at a time 5 s before a request had its write.
- **Cause:** The cluster's time was carried forward by a clock that stands still in a suspension, and the right wall clock was pulled back into that interval.
- **Fix:** Measurements are kept against `CLOCK_BOOTTIME`, as leases are.
- **Cost and limits:** A pause that a hypervisor hides from that clock is still unnoticed until the next measurement.
- **Tests:** `h2_a_commit_is_dated_after_the_suspension_that_it_follows`, and the case `wrong_commit_after_a_suspension_is_dated_before_it`.
