# A left-out release's defaults were dated 1970, and drawn alike everywhere

- **Found by:** an independent tester, which was a model.
- **How it showed:** After `--without-release`, a new `DEFAULT CURRENT_TIMESTAMP` read 1970, and every database had the same `randomblob` tokens. If a second
  rebuild respelled the default, as Alembic's batches do, the restore was refused with "NOT NULL constraint failed".
- **Cause:** Leaving a release out removed all its stages, and only a release with stages starts its clock and its random numbers. Only a column's first default fills old rows.
- **Fix:** A release that computes a new column keeps one stage with no statement, in which the column has its first default. Its secret is mixed with the restored
  record's LSN. The release's own secret would give a row that comes back the token that the home gave its neighbour.
- **Cost:** Such a restore gives rows other random values than they had.
- **Test:** `leak_without_release_fills_defaults_with_1970_and_one_secret` and `stop_release_with_two_alembic_batches_cannot_be_left_out`.
