# With small batches, the home passed over a file's version

**Found by** an independent tester, which was a model, as a refusal. Tracing that showed the loss.

**How it showed.** With `pushOperationsThreshold`, each push after "push again" was taken for a backup's. With no large push before it, an edit landed in a column that had taken its name, with no error.

**Cause.** After a pull, a commit follows the note of [the file's origin](push-does-not-say-what-file-it-is-from.md), so a batch can end there. The home took that for an idle push, and stored nothing.

**Fix.** The trail keeps such an origin if its version is not the URL's, or if a push was refused for want of it. That refusal now comes once even if the client was told no cursor.

**Cost.** An idle push reads its trail. It writes that at most once for each pull, and only in those two cases.

**Test.** `stop_push_in_small_batches_is_taken_for_a_backup_after_push_again` and `loss_push_in_small_batches_lands_in_another_column`.

## A file that has never said its version

The same tester found that such a file wrote another column with a version in its URL too, and that it pushed its rows into a new database of its old one's name.

**Fix.** The trail also keeps a lone origin that is the first to tell the file's version, or is of another database. The check of the database now reads it.

**Cost.** One idle push of each file takes a record, if the file has pulled changes and never pushed any.

**Test.** `loss_first_push_in_small_batches_to_a_bare_url_lands_in_another_column`, `loss_push_in_small_batches_with_a_version_still_lands_in_another_column` and
`leak_file_that_pushes_in_small_batches_enters_a_new_database_of_its_name`.

**What failed.** Keeping it before any pull made a new file's idle push write, which a test forbids. It isn't needed there, since no commit yet follows the origin.
