# An app's stream crossed a withdrawn rename

- **Found by:** an independent tester, which was a model.
- **How it showed:** The consumer's table kept a deleted row for good.
- **Cause:** Tables were paired by id, while events have only names.
- **Fix:** The stream ends with `PAST_RETENTION` where a table or a column gets an earlier name back.
- **Not chosen:** Ending it at every rename, which would stop consumers that follow `app_version` today.
- **Cost:** Those consumers load again after a rename is undone.
- **Test:** `wrong_apps_stream_loses_a_table_across_a_withdrawn_rename`.
