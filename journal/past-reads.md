# Reading one database's past

**Problem.** Support wants a workspace as it was at 14:03, through the same clients as the home, with
the same answers: SQLite's dialect, affinities, collations, views and full-text search. The lake holds
rows in Parquet.

| Option | Verdict |
| --- | --- |
| Run the query on DataFusion | Another dialect and type system: answers would differ from the home's |
| SQLite virtual tables over the lake | No indexes, no FTS5, and a store request inside each join step |
| Keep page deltas in the lake | In the early prototypes they were 663 bytes a write against 400 for the rows, which analysts need anyway |
| **Rebuild a SQLite copy, and run the home's engine on it** | The same guard, limits, sessions and schema versions, for free |

## Which tables does a statement need?

Building every table makes a question about one small table wait for the largest.

The first plan was to ask SQLite's authorizer while preparing. It isn't called for a cached statement,
nor for what `integrity_check` or `foreign_key_check` reads, and FTS5 reads its tables later, while
running. Any table that it missed would read as *empty*: a wrong answer with no error.

Instead the copy has its whole schema from the start, and its page source refuses the root page of
every table and index that isn't loaded. Nothing can read a b-tree without its root. The request
stops, the table is loaded, and the request runs again. To avoid one round for each table of a join,
tables whose names appear in the text are fetched at the same time; that guess can cost time but never
a right answer. FTS5's settings are the one thing that is loaded eagerly, because a shared connection
may not read them again.

A large table is [read in part](large-pasts.md).

## Rolling forward

A copy for a later LSN starts from the nearest earlier one with the same schema, and shares its pages.
Each table remembers which state it holds, and catches up only when it is read.

The lake returns changes in order of key, not of time, so two rows that traded a unique value clash
when they are applied. Only each key's last change is applied, with `REPLACE`: a row that it pushes out
is out of date, so that row's own change is still to come. Deletes match keys by their exact bytes, or
under `NOCASE` deleting `'a'` would remove the `'A'` that replaced it.

A copy moves from memory to a nameless file at 32 MiB.

## Repeatable answers

The clock reads the moment, and `random()` is seeded by the database and LSN. Rows keep their rowids,
so scans come in the same order however the copy was built. `page_count` and `freelist_count` told
which tables a node happened to have loaded, and are now refused. A transaction on the past holds no
state, so any lake node can carry it on; savepoints don't last from one request to the next.

We had assumed that one database at most has a name at any moment, and let edges keep old lists of a
name's databases on that ground. But the old one's delete and the new one's create come from different
groups, so a snapshot can hold both. An edge with the old list then read the old database, and one with
the new list the new. Taking the *oldest* that exists gives one answer from either list. Known deletions
are remembered, so that a name with a thousand databases doesn't cost a thousand lookups each time.

## Restore, fork and import are one mechanism

Each turns a SQLite file into statements that run at a home with triggers and foreign keys off. For a
restore the files are two copies, both at the home's current version, so rows from before a release go
through its migrations, and columns that only old clients see are restored too.

A restore must replace exactly the state that it compared. Comparing first and retrying on a conflict
would never finish on a busy database, as the lake is a second or two behind. So it takes the write
lock, and waits for the lake to reach that LSN. [Restores](restores.md) says how that pause is kept short.

A lock refuses a restore or an import that brings a forbidden value, as both are writes. It doesn't
refuse a fork, or a locked app's older databases could not be copied at all.

## The first answer, end to end

The lake's own part took 143 ms, yet a first read on the large cluster took about two seconds. Counting
what runs in series, with R for a round trip between regions:

| Step | Was | Is |
| --- | --- | --- |
| The catalog lists the name's databases, and confirms its leader | 2 R | The same, but beside the lake's work if the token, an old list or the edge's own region suggests an id |
| The edge connects to the lake node, with TLS and a greeting | 3 R, as shipping uses another connection | None: edges keep it open |
| The call | R | R |
| Manifest, then footers and row groups of the log | 3 requests | 3 |
| The newest version, then the others | 2 | 1, and none for versions that another release has |
| Whether the database was deleted | 1 or 2, once any has been | None: the log has said so |
| Footers and row groups of the tables | 2 | 2 |

At R = 200 ms that is 1.4 s before the client's own connection, and now 0.4 s, or 0.7 s at an edge that
has never heard of the workspace. The early answer is used only if the catalog gives exactly the list that
was guessed, and accepts the token. We considered finding names in the lake, but that reads every shard.

`--example first_read` restarts both lake nodes before each read of a whole workspace over Hrana, with
20 ms for each store request. There were 3,000 databases and 480,000 changes. Old and new ran side by
side, three times with 100 reads, on a machine at two to three times its cores.

| Round trips of 60 to 200 ms | Before | After |
| --- | --- | --- |
| First read, p50 | 427, 443, 457 ms | 361, 385, 418 ms |
| p99 | 622, 634, 725 ms | 596, 625, 683 ms |
| p50 at an edge of the workspace's region, by region, first run | 377, 429, 555 ms | 269, 234, 319 ms |
| Again, p50 | 123 to 129 ms | 120 to 126 ms |

So a local cluster already met the second, which we hadn't expected. It delays messages but not
handshakes, so the three round trips saved on connecting are **counted, not measured**. A second read is
one round trip to the lake, and can be under 20 ms only near it. With no delay between
regions, three runs of 200 reads had a first p99 of 472, 191 and 179 ms, and a second of 65, 20 and 6 ms
(p50 2 to 4), as the machine's load fell from 100 to 25.

## The second answer's tail

On a build with little optimisation and a load of 10 to 35, 200 second reads had a p50 of 2 ms and a p99 of
7. The time follows the rows, at about 7 µs each with the client's parsing, and the slowest, 21 ms, was
the largest workspace. So we put the 65 ms above down to the machine.

That benchmark missed a real tail, as its moments are old. A time that is complete for one database but not
yet for all made each repeat read `head` and the log again: for a second or two after a write, and for as long
as any region was cut off. Completeness never lapses, so a cached state now answers at once. Ten moments
just after a write were each read 20 times more, with 20 ms for a store request and a load of about 70:

| p50 and p99 | Before | After |
| --- | --- | --- |
| Healthy | 0.4 and 31 ms | 0.2 and 1.3 ms |
| Another region cut off from the lake | 27 and 49 ms | 0.3 and 3.2 ms |

A token that can be revoked still costs a call to the catalog, if two seconds have passed since the last.

## Larger databases

Single runs of a release build under `tidewater dev --regions 1 --latency 0`, with its folder in memory,
on a shared machine with a load of 40 to 70 on 32 cores. Reads were timed with `curl` at an edge. The
history was seconds old, uncompacted and partly in the lake node's cache, so these say nothing about a
cold read from S3.

| | 1,000 rows, 0.3 MB | 400,000 rows, 100 MB |
| --- | --- | --- |
| First read, of a one-row table | 7 ms | 164 ms |
| First read of the large table | 6 ms | 965 ms |
| The same again | 2 ms | 21–24 ms |
| At a later moment, 49 rows changed | 6 ms | 120 ms |
| Restore of those 49 rows | 0.03 s | 2.9 s |
| Import | 0.06 s | 4.1 s |
| Export | | 1.0 s |

Every read of a recent time then asked the store what it meant, even with the copy cached. That is probably the 21 ms.

A 2 GB file of 2 million rows was imported in 78 s and exported in 12.5 s, and `.sha3sum` of the two
files agreed. The command's peak memory was 56 MB, against 55 MB for the 100 MB file. The leader's
peaked at 2.1 GB with a 1 GiB page cache, and the busier lake node's at 1.4 GB with a 1 GiB cache. The
import sends one batch at a time and waits for its commit.
