# A rebuilt catalog founded groups under ids that were in use

- **Found by:** the tester of the operator's tools.
- **How it showed:** With the catalog and the store both emptied, two groups came to share an id. Edges panicked, and an intact database
  was `NOT_FOUND`.
- **Cause:** The driver took the lake's word that the catalog was whole, and founded groups before the reseed had listed the real ones.
- **Fix:** It founds none while any edge holds a group beyond the catalog's last, and `status` says so. A reseed also lists the groups that
  have ended, so that their ids stay taken.
- **Data that it reached:** Groups that share an id can't be parted. Empty their members' disks, and reseed.
- **Cost:** None.
- **Test:** `loss_new_catalog_founds_groups_under_ids_in_use`.
