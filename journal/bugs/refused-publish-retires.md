# A refused publish had already retired the version in use

- **Found by:** the tester of releases
- **Cases:** `stop_refused_publish_has_retired_the_version_in_use`
- **How it showed:** A typo in the second of two new files left no older version live.
- **Cause:** The first file went with a retirement before the second was looked at.
- **Fix:** With `--retire-before` and several new files, the command has them all compiled first.
- **Data that it reached:** None was changed.
- **Cost:** Those files are compiled twice.
- **Test:** The case.
