# A reseed deleted a live database if the old disks had it half loaded

- **Found by:** the tester of the operator's tools.
- **How it showed:** The disks were copied during an import or a fork. The reseed deleted the database unasked, though the lake had it whole.
- **Cases:** `loss_reseed_deletes_database_that_was_loading_in_the_copy`.
- **Cause:** Every hidden copy was taken for one that had been given up.
- **Fix:** A hidden copy doesn't count as the database's home if the lake has seen it completed. It is dropped, and the database is recovered.
- **Data that it reached:** The past is in the lake, so `db create NAME --from NAME@TIME` makes the database again.
- **Cost:** None.
- **Test:** The case.
