# Each change's cause

A fork and a restore each emit old rows as ordinary inserts, so a consumer of the feed that billed for inserts billed twice. The log
could not tell it otherwise: a restore's record was a write like any other.

The engine now notes the cause in each commit, from the request's access or because it ran a migration. The record carries it, and the
ingester puts it in a column of the envelope, which compaction copies like the others.

| Option | Why not |
| --- | --- |
| Only in the record's row of the log, joined in by each scan | A scan of one table would read its shard's whole log too, and that expires sooner than live rows do |
| In spare bits of `_op` | It saves a column's metadata in each file, but a dozen readers of `_op` would have to mask it |
| A missing cause means `write` | It saves two bytes a record, but would call each restore by 0.3.1 a write |

Files of 0.3.1 and earlier lack the column, and read as NULL. Their log would tell an upgrade, but never a restore from a write, so
nothing is filled in.

An import writes with the same access as a restore. The replica tells them apart, since only it knows that the database is still
being filled. `db verify --mend` changes no row at the home, so its cause is `reseed`.

It costs two bytes in a log item and in a record, and one more column chunk in each row group, whose values hardly ever change.
