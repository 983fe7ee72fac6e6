# A reseed gave a second home to a database that had just moved to a dead group

- **Found by:** An independent tester, which was a model.
- **How it showed:** A region was cut off during moves into it, and its edges were declared dead. A plain reseed rebuilt some of those databases at their source, and both homes acknowledged writes.
- **Cause:** A reseed left a database to the write-off only if the catalog named a dead group. Here only the lake had seen it arrive.
- **Fix:** A later arrival in a dead group counts too. The reseed also tells the catalog of it, so that the write-off finds it.
- **Cost:** Such a database is down until the write-off, as the group's others are.
- **Test:** `loss_reseed_gives_a_second_home_to_a_database_that_moved_into_a_cut_off_region`. It rests on timing, so CI leaves it out. It is skipped if the cut catches no move, as in about half of its runs on a busy machine.
