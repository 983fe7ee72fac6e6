# After the update from 0.4.1, an older client's write is converted from a stale column

- **Found by:** a tester of 0.5.0, which was a model
- **How it showed:** An older client saved the price that it had read, and so replaced a newer client's acknowledged cents.
- **Cause:** 0.4.1 passed nothing back after a contraction. 0.5.0 fired the dropped triggers again, as if the two columns had been in step all along.
- **Fix:** If the contraction was published before cluster version 4, a client that lacks the copy fires no trigger that writes it, so its writes to the original are refused as stranded.
  That goes for copied tables too. For a client that has both, the triggers run only if the original changes.
- **Cost:** Those older clients can't write the original until they are updated, or a release abandons their writes.
- **Tests:** `nothing_is_converted_from_an_original_that_0_4_1_dropped`. The case `loss_update_revives_a_conversion_whose_old_column_is_stale` needs that release's binary.
