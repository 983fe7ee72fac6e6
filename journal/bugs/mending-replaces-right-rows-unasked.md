# `db verify --mend` replaced the lake's rows unasked

- **Found by:** a review of the known issues, by a model.
- **How it showed:** Where 0.4.0 had damaged a home, it gave the lake the damaged rows. Only a warning in the manual stood in the way.
- **Cause:** The command compared and mended in one call.
- **Fix:** It first shows the tables and counts that differ, and asks. A script needs `--yes`. The answer covers only the databases that
  were shown.
- **Cost and limits:** Without `--yes`, a database that differs is read twice. Over HTTP, `"mend": true` is the consent.
- **Tests:** `verify_finds_the_rows_that_differ_and_mends_them_from_then_on`.
