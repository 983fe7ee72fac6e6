# An erasure deleted the files of another app's Iceberg table

- **Found by:** a tester of 0.5.0, which was a model.
- **How it showed:** A table at an earlier snapshot, loaded after an erasure in another app, lost its copy of rows.
- **Cause:** A purge goes by the number in a publication's name, which was its snapshot. So a new copy of an old snapshot passed for one
  that a backup had brought back.
- **Fix:** The number is now the later of the snapshot and the last erasure that the publication heeds. No publication reuses a copy from
  before an erasure.
- **Tried and dropped:** On paper, a second number in the name. A node of 0.5.0 would neither sweep nor purge such a folder.
- **Cost and limits:** A purge still deletes every app's copies from before its erasures, after a grace. That is under ten minutes only if
  `lake.erase_seconds` is a few hours or less.
- **Tests:** `stop_erasure_deletes_the_files_of_another_apps_iceberg_table`.
