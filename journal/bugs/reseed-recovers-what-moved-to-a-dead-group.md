# A reseed gave a second home to a database that a dead group still served

- **Found by:** An independent tester, which was a model, in three forms. 0.4.0 has them too.
- **How it showed:** A region was cut off, and its edges were declared dead, as a reseed advises. They served on under their leases. The reseed then served some of their databases elsewhere too, and both homes acknowledged writes.
- **Cause:** A reseed passes over a dead group, and should leave its databases to a write-off. It knew them only by the catalog's hint, and asked even that in only one of the two places that recover a database.

| The database | Fix | Test |
| --- | --- | --- |
| Only the lake had seen it arrive | The later of the lake's home and the catalog's counts | `loss_reseed_gives_a_second_home_to_a_database_that_moved_into_a_cut_off_region` |
| It had moved there since the store's backup | The same rule, wherever a reseed looks for homeless databases | `loss_reseed_rebuilds_at_its_former_home_a_database_that_a_cut_off_region_serves` |
| Its source had sealed it, and the store was put back | The lake gets the sealed rows, and the source drops its copy in the step that would have unsealed it | `loss_reseed_unseals_a_database_that_a_cut_off_region_has_adopted` |
| Its source had let it go, and neither the catalog nor the store knew | The catalog's note of the unfinished move counts | The same, if the cut catches that |

In each case the catalog is pointed at the dead group, so that the write-off finds the database.

- **Cost:** Such a database is down until the write-off, as the group's others are.
- **Tests:** They rest on timing, so CI leaves them out. The first is skipped if the cut catches no move, as in about half of its runs on a busy machine.
- **Wrong guesses:** When one to three databases still had two homes, we took them for the fourth kind, and wrote that fix. They were of the third: a stopped group listed no sealed databases, since it went by the moves that its leader had taken up.
  So the fourth kind was found by reading, and no run is known to have met it.

## What the fix broke

Its tester found two regressions, and both were mended.

- A preview has no route to an emptied group, so it took that for dead, and listed none of its databases. The test is `wrong_reseeds_preview_lists_no_database_of_an_emptied_region`.
- A write-off with no `--recover-to` deleted the sealed databases that the reseed had left to it. We had noted that as a cost, but the manual promises that they go back to their source. The write-off now rebuilds them
  there. The test is `loss_write_off_deletes_sealed_databases_that_a_reseed_took_from_their_live_home`.
- We left a gap in that mend as too rare, and the next tester hit it. The write-off first skipped such a database's LSNs, which hid the reseed's record from a repeat, and that deleted it. It now skips none for these, as the reseed has,
  by a million for each second since the lake's last record. Nobody has tried this independently. The test is `loss_repeated_write_off_deletes_what_it_calls_resumed`.

That tester's lead was not run: if a store is put back to just after an earlier reseed, a database that has since moved to the lost group would also go back to its former home.
