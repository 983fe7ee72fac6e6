# A restore replayed a soft delete unasked

- **Found by:** a tester of 0.5.0, which was a model.
- **How it showed:** A release had set `deleted_at` in too many rows. A restore to before it ran it again, and said that it lost nothing.
- **Cause:** The proof that a release keeps values took an old NULL, and a blank that stayed blank, for no value.
- **Fix:** In a column that the moment had, NULLs and blanks are values like any other. One that was all NULL may be filled unasked
  only in every row, and with values that differ, as a backfill does.
- **Tried and dropped:** Asking about every column that the moment had. An existing case rightly wants a plain backfill to pass. On paper,
  sparing any column that was all NULL. That is just how `deleted_at` looks where nobody had deleted anything.
- **Wrong guess:** That the values alone tell the two apart. A tester copied `updated_at` into the mark, with a `WHERE` that was true of
  every row. So a fill whose `UPDATE` picks its rows is no backfill either.
- **Second fix:** A release that marks every row, with no `WHERE`, is the same SQL as a backfill, and still passed. The case that wanted a
  backfill to pass is about `--only-deleted`, which leaves live rows alone and gives a returning row what the release would have given it
  anyway. So only that kind of restore passes a backfill now. Every other asks.
- **Cost and limits:** A restore to a moment between the release that adds a column and the one that fills it needs `--with-release`.
- **Tests:** `loss_restore_replays_a_soft_delete_unasked`, `loss_restore_replays_a_release_that_filled_blanks`,
  `loss_restore_takes_a_soft_delete_of_every_row_for_a_backfill`.
