# With small batches, the home passed over a file's version

**Found by** an independent tester, which was a model, as a refusal. Tracing that showed the loss.

**How it showed.** With `pushOperationsThreshold`, each push after "push again" was taken for a backup's. With no large push before it, an edit landed in a column that had taken its name, with no error.

**Cause.** After a pull, a commit follows the note of [the file's origin](push-does-not-say-what-file-it-is-from.md), so a batch can end there. The home took that for an idle push, and stored nothing.

**Fix.** The trail keeps such an origin if its version is not the URL's, or if a push was refused for want of it. That refusal now comes once even if the client was told no cursor.

**Cost.** An idle push reads its trail. It writes that at most once for each pull, and only in those two cases.

**Test.** `stop_push_in_small_batches_is_taken_for_a_backup_after_push_again` and `loss_push_in_small_batches_lands_in_another_column`.

**Still open.** A file that has never said its version, at a URL that names none, gives no reason to keep it. `loss_first_push_in_small_batches_to_a_bare_url_lands_in_another_column` is marked.
Keeping every origin would mend that, but make a write of the first idle push after each pull. That was not tried.
