# Erasing again, as advised, took a new database of that name

- **Found by:** an independent tester, which was a model.
- **How it showed:** An erasure that missed a node freed the name and said to erase it again. The repeat destroyed the
  next customer's database.
- **Cause:** The advice gave no id, and a name means the last database that has had it.
- **Fix:** The error and the preview both give `--id`. Once a database of a name has been erased, no other is erased
  without its id.
- **Cost and limits:** A script that erases one name twice must give the id. A bare `--yes` after a preview still takes
  a new database if the previewed one was deleted, not erased, in between.
- **Tests:** `loss_erasing_again_as_advised_takes_a_new_database_of_the_name`, and
  `a_repeat_without_an_id_spares_the_next_database_of_the_name`.
