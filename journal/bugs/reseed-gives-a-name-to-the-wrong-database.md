# A reseed gave a name to the wrong database, or to none

- **Found by:** a tester of 0.5.0, which was a model.
- **How it showed:** A rebuild deleted a name's newest database and brought back the one that a user had deleted. In 2 of 29 backups that
  were made while names were being reused, it rebuilt a database that the catalog never listed.
- **Cause:** Four places decided who has a name, each by its own rule. One let the listed database win, and another the latest. One took a
  name whose delete was unfinished for free, and another for taken.
- **Fix:** `reseed/names.rs` gathers the claims of the homes, the lake and the catalog, and `holder` gives the name to the latest database
  that has rows. Nothing is rebuilt until it is listed, and the reseed settles names again until all are. A preview reads the deletes in the
  lake's catalog, so it names what the run will delete. An answer at a terminal covers only those databases.
- **Tried and dropped:** On paper, looking at every name. The catalog is read in pages, so a healthy cluster can seem to list a name twice.
  Only names with a database that the catalog lacks are looked at.
- **Cost and limits:** A served database no longer keeps its name against a later one that only the lake has. It is deleted, with consent,
  and its past stays. A preview that would replace the catalog reads one table of the lake's copy.
- **Tests:** `loss_reseed_deletes_a_names_newest_database_and_revives_the_deleted_one`,
  `wrong_reseed_rebuilds_a_database_that_the_catalog_never_lists`.
