# Django's rename of a model stranded older clients' links

- **Found by:** an independent tester, which was a model
- **How it showed:** After `RenameModel`, older clients wrote to a many-to-many table that the new version never read. The dry run showed no
  risk.
- **Cause:** Django copies such a table to its new name and drops it. A copy counted as the same table only if it took the old name.
- **Fix:** A whole, plain copy into a new table of the same definition continues the table, if nothing else takes its name. A dry run lists
  any other copy of a dropped table as a risk.
- **Data that it reached:** A version that is already published keeps its two tables. The next dry run lists the risk.
- **Tests:** `django_renames_models_and_their_tables_of_links`, on what Django 5.2 prints for `RenameModel`, `RenameField` and a new
  `db_table`, and `a_copy_that_is_no_rename_is_a_risk_to_older_clients`.
