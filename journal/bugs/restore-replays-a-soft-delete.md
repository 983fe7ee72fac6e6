# A restore replayed a soft delete unasked

- **Found by:** a tester of 0.5.0, which was a model.
- **How it showed:** A release had set `deleted_at` in too many rows. A restore to before it ran it again, and said that it lost nothing.
- **Cause:** The proof that a release keeps values took an old NULL, and a blank that stayed blank, for no value.
- **Fix:** In a column that the moment had, NULLs and blanks are values like any other. One that was all NULL may be filled unasked
  only in every row, and with values that differ, as a backfill does.
- **Tried and dropped:** Asking about every column that the moment had. An existing case rightly wants a plain backfill to pass. On paper,
  sparing any column that was all NULL. That is just how `deleted_at` looks where nobody had deleted anything.
- **Cost and limits:** A backfill with one constant needs `--with-release`. A release that marks every row of an all-NULL column, each
  with a value of its own, can't be told from a backfill, and passes.
- **Tests:** `loss_restore_replays_a_soft_delete_unasked`, `loss_restore_replays_a_release_that_filled_blanks`.
