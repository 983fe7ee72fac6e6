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

Three things that waited for each other now overlap: fetching rows and writing them to the files, the statements and the
lake's catching up, and the commit and counting the summary again. No quiet machine was to be had, so these ran at
`nice -10` on 32 AMD EPYC cores with a load of 70 to 120. Each cell has the seconds in all, and the writers' longest wait.

| | Preview | Only deleted | Whole |
| --- | --- | --- | --- |
| Before, at normal priority | 5.4 | 13.6, 5.0 | 29.2, 11.9 |
| The first and the last overlap | 4.7 | 8.3, 3.3 | 5.9, 1.5 |
| The same, by hand on a table of a million rows | 2.4 | 4.1, 1.4 | 4.8, 2.1 |
| All three | 2.9 | 5.1, 1.6 | Refused, as the home stopped answering |
| All three, again | 4.5 | 7.7, 2.8 | 7.0, 1.7 |

So the aim is **not shown to be met**, and these runs differ by more than the change does. The refused restore changed
nothing, and its logs were not kept. Its commit of 120 MB had gone unanswered, most likely through an election.

In the run by hand, a warm preview took 1.0 s, all of it CPU on one thread. Cold caches added 0.9 s of requests that follow
one another, and waiting for the lake to have the busy writer's last record 0.5 s. The statements then took 0.9 s and the
commit 0.5. By `perf`, lake nodes and edges together spent 6.3 to 6.7 s of CPU before the overlaps: 18 to 29% in the kernel clearing fresh
memory, 15 to 19% in SQLite, 10% copying, and 3 to 13% decoding Parquet. No one part is large. What is left to take is the
two SQLite files, which rows that were only deleted could pass by.

## A million rows: first in memory

A million such rows make a record of about 600 MB, with its pages. We raised a restore's limit to 1 GiB. The home's budget of
memory refused it, as a commit is held three times. With that lifted, the inserts took 5 to 6 s. The commit then took the leader
to 3.7 GB and each follower to 2.4 GB, and the leader stopped answering, in both tries. In the one that could tell, nothing was
applied. That harms every database of the group, so the limit is back at 256 MiB.

## A million rows: through the home's disk

It needed the way of a [large upgrade](large-upgrades.md): pages into a second file, and rows to the lake as parts. The
question was how the statements get there.

| Option | |
| --- | --- |
| Spool them at the home, and run them as an upgrade's are | It needs new calls, and a second way to check locks, follow DDL and keep an idempotency key. The writes that came meanwhile can't be made up for |
| Build the new database on the lake node, and send its pages | Every table must be loaded, and the pages would lack the home's idempotency keys |
| **An ordinary transaction that overflows** | The scratch files must outlive a request |

So the transaction is the same as for a small restore, under another kind of access. It has no journal, since SQLite keeps
that in memory. Any failure therefore ends it, and a restore that must start again takes a new transaction and plans
while it holds the lock. At the commit the touched rows are read back in order, by the code that upgrades use, and the
same delivery follows. The item that swaps the files is unchanged: it is a write if it keeps the version.

The lake node knows the rows' bytes but not the pages that they will change. So a restore that may fit is tried in memory
first. Its `COMMIT` can be what passes the limit, and that failure would have been kept under the idempotency key, and
given to the second try. A load's commit that is too large is now a refusal of the whole request, which nothing remembers.

`tidewater bench --restore 1000000`, once, as above at a load of 85 to 120:

| | Seconds | Its writers waited | The largest edge, MiB |
| --- | --- | --- | --- |
| Preview | 7.3 | | 1,508 |
| Only deleted | 28.7 | 18.9 | From 1,498 to 2,006 |
| Whole | 27.0 | 18.8 | From 1,020 to 1,806 |

An edge may have 1 GiB of page cache, 1 GiB for requests and 1 GB more. Of the writers' wait, the statements took 4.7 s,
reading the rows back about 3, sending them to the lake 3, and logging the pages 8. Every page of the database is
logged, changed or not, so that part follows the database's size. The seeded simulation and the fault run make no large
restore. The edge's scenarios crash one at 16 moments, and a cluster test kills its home and the lake.

## Only deleted rows

SQLite gives a deleted row's id to the next insert, so this is the usual case and not a rare one. Renumbering the old row
would break whatever refers to it, and refusing would let one new row block 200,000. The row is left out and counted, and
so are its children, which would otherwise join a stranger. A row with no key, or with a key beside its rowid, just gets a
new rowid. Foreign keys are checked in the two files, since a restore writes with them off.

## Cancelling

A cancel may reach another lake node than the restore, or come after its commit. So both carry one idempotency key to the
home, and whichever is first decides. The same call settles a commit that went unanswered. A cancel that the restore's own
node can still honour writes nothing.
