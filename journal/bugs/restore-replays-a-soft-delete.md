# A restore replayed a soft delete unasked

- **Found by:** a tester of 0.5.0, which was a model.
- **How it showed:** A release had set `deleted_at` in too many rows. A restore to before it ran it again, and said that it lost nothing.
- **Cause:** The proof that a release keeps values took an old NULL, and a blank that stayed blank, for no value.
- **Fix:** In a column that the moment had, NULLs and blanks are values like any other. Only a column that came later may be filled unasked.
- **Tried and dropped:** On paper, sparing a column that was all NULL at the moment. That is just how `deleted_at` looks where nobody had
  deleted anything.
- **Cost and limits:** A restore to a moment between a column's addition and its backfill needs `--with-release`.
- **Tests:** `loss_restore_replays_a_soft_delete_unasked`, `loss_restore_replays_a_release_that_filled_blanks`.
