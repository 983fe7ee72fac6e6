# Groups were founded under ids that their edges had dissolved

- **Found by:** the tester of the fixes of revocations and recovery.
- **How it showed:** If the catalog and the store were emptied after an evacuation, the reseed left groups in that region that never
  elected, and `status` never passed.
- **Cause:** The new catalog knew nothing of the retired groups, and the driver used ids that their edges remembered leaving.
- **Fix:** The driver numbers new groups past every id that an edge has left. Having the edges forget was rejected, as a late call
  could then found a retired group again.
- **Data that it reached:** Such groups hold nothing. Empty the folders of that region's edges.
- **Cost:** None.
- **Test:** `stop_groups_are_founded_under_ids_that_their_edges_have_dissolved`.
