# A token that 0.2.0 had revoked read the past again after the catalog was rebuilt

- **Found by:** the tester of the operator's tools.
- **Case:** `leak_reseed_forgets_revocation_of_an_earlier_tidewater`, which needs that release's binary.
- **Cause:** 0.2.0 kept a database's revocation in the catalog and at the home. The upgrade copied it to neither the nodes nor the bucket.
- **Fix:** A lake node that starts takes in the catalog's, and they spread from there.
- **Data that it reached:** If the catalog has lost one already, revoke that database's tokens again.
- **Cost:** One scan of the catalog's databases at each start of a lake node.
- **Test:** `a_revocation_that_only_the_catalog_has_reaches_every_disk_and_the_store`.
