# Repeating an undo reversed a later restore

**Found by** an independent tester, which was a model.

**How it showed.** A release was undone for a whole app. One workspace was then restored through it on purpose, and a repeat of the undo took that back.

**Cause.** A restore that wrote the upgrade's value again made the cell count as untouched. That was meant to let an undo be reversed and done again.

**Fix.** It counts as a later write, and is listed. The first idea was to tell the two kinds of restore apart by their moments. But reversing
the undo in one workspace is as much a choice as restoring it with the release, and a repeat for the app must not override either.

**Cost.** To do an undo again after reversing it, restore the moment just after it. `only_cells_that_nobody_has_written_since_go_back` demanded
the old behaviour, and now demands this.

**Test.** That one, and `promise_repeated_undo_reverses_a_later_restore`.
