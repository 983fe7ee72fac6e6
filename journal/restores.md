# Restores

## A release in the way

A restore takes old rows through every migration since. After a release that wiped a column it replayed the wipe,
found nothing to write, and said that the database was as it had been.

| Option | Why not |
| --- | --- |
| Refuse whenever a release changes rows | Most such releases are backfills and conversions, which a restore must replay. 0.2.0's restores across them would stop working |
| Only name the releases | The restore would still succeed without the values that it was run for |
| Judge the migration's SQL | `SET notes = trim(notes)` and `SET notes = substr(notes, 1, 0)` look alike |

So the rows are taken one release at a time, and compared before and after each. A release *loses* if it deletes rows,
blanks a value, or gives two different values the same new one. That is a judgement of these rows and no proof: one
row set to `'redacted'` passes. For that case a restore is also refused if a release overwrote something and nothing
else differs. Either way each release is named.

Leaving a release out clears its plan's stages, so the database goes straight from one storage to the next by ids.
We expected that to cover rebuilds. It doesn't cover one that fills a column from a constant, since that is a new
column with an old name. Such namesakes, and tables that are dropped and made again, are now compared as one and have
their values carried over.

A moment that a later constraint rejects can't be restored, as every version obeys the newest constraints. A fork now
stays at the last version that its rows fit, like any database whose upgrade failed.

## Cost that follows the changes

If the schema is the same at both moments, the two files that are compared hold only the keys that have changed since.
The comparison is the same code as for whole files. Row groups now carry bounds on their rowids, so the past's rows are
read only where those keys lie. A table without rowids is still scanned, and so are files from before the bounds.

Writers used to wait for the lake to catch up, then for the comparison, then for the writing. Now the statements are made
first and run at once, while the lake catches up. The keys that were written meanwhile are then put right.

`tidewater bench --restore 200000` deletes from 2 million rows of 270 bytes. Lake nodes are cold, each store request takes
20 ms, and a client writes to the same database 20 times a second. One run each, on 32 cores with a load of 35 to 80:

| | Preview | Whole | Its writers waited | Only deleted | Its writers waited |
| --- | --- | --- | --- | --- | --- |
| Only changed keys | 4.0 s | 7.9 s | 2.7 s | 8.2 s | 3.7 s |
| Reading during the lake's lag | 3.3 s | 6.3 s | 2.4 s | 7.3 s | 3.5 s |
| No second plan while writers wait | 3.7 s | 7.0 s | 1.8 s | 6.1 s | 1.9 s |

The aim was 5 s. Of the time, about 3.5 s is reading and comparing on one thread, 1 s is the home running the inserts,
and 0.8 s is logging the record.

## A million rows: tried, and taken out

A million such rows make a record of about 600 MB, with its pages. We raised a restore's limit to 1 GiB. The home's budget of
memory refused it, as a commit is held three times. With that lifted, the inserts took 5 to 6 s. The commit then took the leader
to 3.7 GB and each follower to 2.4 GB, and the leader stopped answering, in both tries. In the one that could tell, nothing was
applied. That harms every database of the group, so the limit is back at 256 MiB.

It needs the way of a [large upgrade](large-upgrades.md): statements spooled at the home, pages into a second file, and rows
to the lake as parts. The statements are already made in advance, which was the obstacle.

## Only deleted rows

SQLite gives a deleted row's id to the next insert, so this is the usual case and not a rare one. Renumbering the old row
would break whatever refers to it, and refusing would let one new row block 200,000. The row is left out and counted, and
so are its children, which would otherwise join a stranger. A row with no key, or with a key beside its rowid, just gets a
new rowid. Foreign keys are checked in the two files, since a restore writes with them off.

## Cancelling

A cancel may reach another lake node than the restore, or come after its commit. So both carry one idempotency key to the
home, and whichever is first decides. The same call settles a commit that went unanswered. A cancel that the restore's own
node can still honour writes nothing.
