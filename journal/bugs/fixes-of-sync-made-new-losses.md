# The fixes of sync made new losses and stops

**Found by** an independent tester, which was a model. 0.4.0 has none of these nine bugs. Each has its case in `tests/cases/sync`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A push lost a new row, skipped a delete, or deleted another writer's row | A clash is [noted](../push-notes.md) before its insert, which may then be ignored. The note was paired with another statement's delete | The note says whether its row was replaced or upserted, and a later delete notes that it is neither |
| A pushed `REPLACE` fired no insert trigger | It could not be told from an upsert | It runs as a `REPLACE`, so its foreign keys act too |
| Pushes ran twice during a rolling update | A new node asked for applied changes again, and a node of 0.4.0 got them | The client is told its true cursor until cluster version 3 |
| Until an update was finalized, one edit of a keyless row stopped a file's pushes | The guard came before the notes that satisfy it | The guard waits for version 3 too |
| A push's own `ON DELETE SET NULL` passed for another writer | The row was sought by its former values | A NULL also matches a key that the push has deleted |
| An update that the phone ignored was pushed after a pull | Ignored updates were told by a count, which a replay changes | A note whose values no update sets may have been ignored |
| 8,000 rows pushed beside a long poll ended a file's pushes | The home remembered 4,096 changes | It remembers 32,768. This only moves the limit |

**Cost.** Until an update is finalized, keyless rows go by their rowids and a restored file is not noticed, as in 0.4.0. Either can lose a write.
Each table with a key has two more triggers. The trail of a file that never pulls may reach 350 KB, and each push writes it.

**Test.** The two cases that need 0.4.0 have a stand-in in CI, `loss_unfinalized_cluster_asks_for_applied_changes_again`.

Later entries deal with [the limit](large-push-during-a-pull-ends-all-pushes.md), [a phone's `ALTER TABLE`](phone-cannot-alter-its-tables.md) and
[other actions of foreign keys](keyless-row-is-missed-or-refused.md).
