# A reseed after an outage took an upgrade's buffered parts for lost

- **Found by:** the tester of the latest fixes. Buffering those parts had caused it, and it was in no release.
- **How it showed:** A group that only lagged was reseeded, so the outage's changes never reached the feed.
- **Cases:** `loss_reseed_after_outage_takes_buffered_parts_for_lost`.
- **Cause:** The store was asked for every part that a buffered upgrade names, even those still ahead of it in the buffer.
- **Fix:** The group leaves those out of its report. A reseed that keeps the upgrade keeps them too.
- **Cost:** None.
- **Test:** `a_reseed_neither_misses_nor_drops_the_parts_that_wait_in_the_buffer`, in place of the case, which takes minutes.
