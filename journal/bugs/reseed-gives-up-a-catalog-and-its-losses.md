# A reseed gave up a catalog that it couldn't read, and a write-off's losses

- **Found by:** the developers, who had [left both](../merging-catalogs.md).
- **How it showed:** With a lake node that could not write its folder, the reseed dropped the edges' catalog unmerged.
  After a join, a repeat of the backup's write-off listed nothing.
- **Cause:** Any three failures passed for damage. The table `losses` was never merged, nor were the times of
  written-off groups.
- **Fix:** The reseed stops, and can be run again. Only a page of which no member has a sound copy is given up, and that
  step is shown as discarding writes and needs `--yes`. Finished write-offs are merged with their losses.
- **Tests:** `loss_reseed_replaces_a_catalog_that_it_cannot_read_just_now`,
  `loss_reseed_drops_a_write_offs_list_of_losses`, `loss_reseed_replaces_a_catalog_that_is_damaged_everywhere_unasked`.
