# A reseed revived a deleted database, under a name that another had

- **Found by:** the tester of the operator's tools.
- **How it showed:** With the store and the catalog put back, a database that had been deleted since was recovered.
  Its successor of the same name was served in its own region, and listed nowhere.
- **Cases:** `wrong_reseed_gives_one_name_to_two_databases`.
- **Cause:** Only the catalog and the lake were asked about deletes, and a served database whose name was taken was
  left out in silence.
- **Fix:** The groups are asked too, as each remembers its deletes for good. A database that is served keeps its name,
  and one that no group holds gives it up, with `--yes`.
  The reseed also skips a catalog that is waiting to be vouched for, where each read had taken its whole timeout.
- **Data that it reached:** Delete the revived database, and reseed: its successor is then listed.
- **Cost:** None.
- **Tests:** The case.
