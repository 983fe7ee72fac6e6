# A reseed gave up on an ingester that was a moment behind

- **Found by:** the test of `AUTOINCREMENT` counters, on a loaded machine.
- **How it showed:** A reseed just after the store was emptied failed with "the lake did not take every database's fate". A repeat mends that.
- **Cause:** By the logs, the other lake node had not yet read the new `head`, so it passed the reseed's record over. All 40 tries were
  made with no pause, in under 0.1 s.
- **Fix:** Tries after the second wait 250 ms.
- **Data that it reached:** None.
- **Cost:** A record that the lake never takes fails after 10 s, not at once.
- **Test:** `autoincrement_gives_no_id_again_after_a_rebuild_from_the_lake` met it by chance. In the lake's tests,
  `a_record_is_added_though_its_ingester_passes_it_over_for_a_while` fails for certain without the pause.
