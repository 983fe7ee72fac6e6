# A database leaves its jurisdiction by an old decision

**Found by** a tester of 0.5.0, a model.

**How it showed.** A move that a crash had interrupted was started again after a jurisdiction had been declared. And once an evacuated region was out of the
file, its deleted databases could be forked anywhere.

**Cause.** Only the call that chose a target checked it. The catalog kept an unlisted region bound only while it awaited a write-off.

**Fix.** Each batch of moves between regions checks the catalog's jurisdictions, which covers an evacuation's page. The driver only awaits a recorded move that is
forbidden by now: it asks in epoch 0, for which a source starts nothing. The source itself calls off a forbidden move that is not sealed. A sealed one must end,
since its target may be serving it. A write-off refuses to go on with a stored target that is now outside. It can't choose again, as the first target may
have adopted the database. An emptied region stays in its jurisdiction until it is reopened or listed in another.

**Dropped.** Striking out the row of a forbidden move could retire a target whose word a sealed source still needs.

**Cost.** One more read of the catalog for each batch of moves between regions.

**Tests.** `j1_a_move_that_is_still_copying_ends_when_its_region_is_bound`, `homes/leak_interrupted_move_leaves_a_jurisdiction_that_was_added_meanwhile` and
`homes/leak_deleted_database_is_forked_out_of_its_jurisdiction_once_its_region_is_retired`. The write-off's refusal has no test.
