# A pull fails after a phone drops a column or an index

**Found by** an independent tester, which was a model.

Both are **still open**, with marked cases whose names begin `stop_pull_fails_after_a_phone_drops`. The pull loses nothing, and works after a push.
Fixes made both. Neither was undone, as the old bugs were worse, and no other fix was tried.

| Unpushed changes | Cause | The old bug |
| --- | --- | --- |
| A `DROP COLUMN`, and then a change of key in that table | The trigger that replays the note sets the dropped column | [A pull lost the other columns of a change of key](upsert-resets-other-columns.md) |
| A `DROP INDEX` of a pushed index on an app's table | The home left the index out, so the pulled pages lack it | [The index stopped all pushes](push-does-not-say-what-file-it-is-from.md) |
