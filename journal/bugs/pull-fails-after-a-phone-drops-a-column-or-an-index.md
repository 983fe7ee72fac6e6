# A pull fails after a phone drops a column or an index

**Found by** an independent tester, which was a model.

Fixes made both. The pull loses nothing, and works after a push. The cases' names begin `stop_pull_fails_after_a_phone_drops`.

| Unpushed changes | Cause | What came of it |
| --- | --- | --- |
| A `DROP COLUMN`, and then a change of key in that table | The trigger that replayed the note set the dropped column | [That trigger was undone](phone-cannot-alter-its-tables.md#own-tables-with-a-key-lost-their-replaying-trigger). Python pulls, as in 0.4.0. JavaScript, which lost the change there, is told to push first |
| A `DROP INDEX` of a pushed index on an app's table | The home left the index out, so the pulled pages lack it | It is **still open**, and not undone. On 0.4.0 the same steps stop earlier, as [the index fails every push](push-does-not-say-what-file-it-is-from.md) |
