# An undo gave a row to a parent that a later release had made

**Found by** an independent tester, which was a model.

**How it showed.** A job came back as that of a new customer, who had got a deleted one's id in a later release.

**Cause.** An upgrade logs a delete and an insert of one id as an update.

**Fix.** The undo rehearses such releases, as restores do, to see which ids SQLite gave out. A row that gets its old values again counts as the
old row, so both releases can still be undone in turn.

**Cost and limits.** One rehearsal for each parent and each later release that refills it. The undo is refused if that fails.

**Tests.** `wrong_undo_gives_a_row_to_a_parent_that_a_later_release_made` and `a_row_goes_back_once_the_release_that_gave_away_its_parents_id_is_undone`.
