# A write at the end of a pull had a push applied twice

**Found by** `sync-seeded.test.js`, in one run of about 50. With four times the late requests, it showed once in 20 seeds, both before and after that day's other fixes.

**Cause.** The app committed a write between a pull's replay and [its note](push-is-applied-twice.md). With `pushOperationsThreshold`, a batch ended at that commit,
so the replay came without its note and passed for new changes.

**Fix.** If a commit has come in between, the note that leads the replay stays.

**Test.** "a replay applies once, though the app wrote just before its pull ended" in `sync-files.test.js`, which plays the pull's statements.

**A wrong guess.** The [note of a file's origin](push-does-not-say-what-file-it-is-from.md) was suspected first. It counts towards a batch's size, and so can move the ends of
batches between two pushes. That was another fault, and the trail now allows for it (`an_origin_may_move_the_ends_of_batches`).
