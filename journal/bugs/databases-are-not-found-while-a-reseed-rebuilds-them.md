# Databases were not found while a reseed rebuilt them

- **Found by:** the tester of the fixes of revocations and recovery.
- **How it showed:** While a reseed rebuilt emptied groups, their databases got `NOT_FOUND`, not `UNAVAILABLE`.
- **Cause:** A group rejoined empty, and got its databases only later.
- **Fix:** It [stays stopped](name-made-again-during-a-rebuild-takes-writes-that-are-erased.md) until it has them. That leaves the
  moment before it stops, and a database that could not be rebuilt. So a home's `NOT_FOUND` for a database that the catalog has as
  live becomes `UNAVAILABLE`.
- **Data that it reached:** None.
- **Cost:** One more read of the catalog, when a home lacks a database that the catalog sends there.
- **Tests:** `wrong_databases_are_not_found_while_a_reseed_rebuilds_them`, `wrong_database_that_could_not_be_rebuilt_is_not_found` and
  `wrong_names_are_freed_and_not_found_after_an_interrupted_rebuild`.
