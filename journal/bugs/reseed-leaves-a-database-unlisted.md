# A reseed left one of two databases with one name unlisted

- **Found by:** the review of reseeding, by reading.
- **How it showed:** An old catalog that was vouched for gave out a name that was in use. After the reseed the name led to one
  database in one region and to the other elsewhere, and nothing said so.
- **Cause:** Relearning skipped a database whose name was taken.
- **Fix:** The latest keeps the name, as when a name is used again. The others are deleted, which the preview shows and
  which needs `--yes`. That comes after every group ships again, so all their rows are in the lake, and can be forked.
- **Not taken:** Renaming. A name is in the home's state and in the lake's past, whose answers must not change.
- **Data that it reached:** The next reseed finds such pairs.
- **Cost:** None.
- **Test:** `a_name_that_an_old_catalog_gave_out_again_is_left_to_one_database_and_the_other_has_its_past`.
