# Compactions that failed kept the store full

**Found by** an independent tester, which was a model. A large run had also hung after its store filled, for a cause that is not known.

**How it showed.** 12 MiB of rows filled a store of 24. Any room that was freed was gone in seconds, and no write reached the lake.

**Cause.** A job returned at its first put that failed, left its other files, and began again under new names every 5 s. The sweep takes
such files only behind the fence, which moves only with a commit.

**Fix.** Every job runs in one place, which now notes each put as it begins. If the job fails, it waits for those puts and deletes their
files. So does a first attempt at a commit that can't store its manifest. Nothing that was ever offered is deleted so. A chore whose puts
fail rests for up to 40 s.

**Wrong guess.** The first version deleted at once. But a job drops its other puts when one fails, and those could land after their delete.

**Still open.** No spare room is kept for the commit that moves the horizon. That has not been tried. A spare object alone would not do: ingest
would take its room first, and expiry must also write a new base for each table. `stop_shorter_retention_cannot_free_a_store_that_takes_no_put`
is expected to fail. Its quota is below what the lake needs before the expiry, so no spare room that is given up would bring the store under it. Only deleting a file that `head`
still names would, and that file may have live rows, which a crash before the next put would lose.

**Test.** `stop_failed_compactions_keep_the_store_full` and `a_job_that_the_store_has_no_room_for_leaves_no_file`.
