# A database that was deleted during a reseed came back

- **Found by:** the tester of the operator's tools.
- **How it showed:** It was recovered from the lake's old rows, and its region served it. If its name had been used again, that
  region's writes went to the deleted one.
- **Cases:** `wrong_database_deleted_during_a_reseed_comes_back`, `loss_name_used_again_during_a_reseed_leads_to_two_databases`.
- **Cause:** The catalog was read once, at the start, though groups serve until their turn.
- **Fix:** Once a group has stopped, the catalog is asked again about each database that it might be given back. That also keeps
  a revocation of such a database's tokens.
- **Data that it reached:** The revived database is listed as deleted, so the next reseed of its group drops it.
- **Cost:** One more read of the catalog for each 10,000 databases to recover.
- **Tests:** The second case.
