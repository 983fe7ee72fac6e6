# A reseed trusted a catalog that was older than the lake

- **Found by:** the review of 0.3.0.
- **How it showed:** It deleted a database that the lake had whole, having previewed `recover`, and never ended if the
  catalog lacked a version.
- **Cases:** `loss_reseed_deletes_database_that_catalog_lacks`, `stop_reseed_never_ends_if_catalog_lacks_a_version`.
- **Cause:** The catalog's records reach the lake apart from a database's. What the catalog lacked was learned only
  from groups, and a database with no row counted as deleted.
- **Fix:** Only a delete ends a database. The catalog learns versions, with their locks and retirements, and databases
  from the lake. A group that only the lake knows is retired, and its databases go to others. A database whose name
  has been taken is deleted only with `--yes`.
- **Data that it reached:** A database that was deleted so can be made again from its past, with `db create --from`.
- **Cost:** None.
- **Tests:** The two cases.
