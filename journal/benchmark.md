# The benchmark

## Problem

One figure steers the project: acknowledged writes for each core-second, within limits. It is easy
to flatter by accident, so each way to do that was closed before the first run.

| Way to flatter it | What the benchmark does |
| --- | --- |
| A closed loop slows down with the server and hides its stalls | Poisson arrivals, timed from when each was due |
| Tokio's timer fires on whole milliseconds, so requests arrive in bunches that a server can batch | A timerfd, to the microsecond |
| Trusting the lake's own figure for lag | The worse of that, and the time until the present is readable across all databases |
| Counting only the edges | Every server process, from `/proc` |
| Compressible or repeated text | 20,000 made-up words from a fresh seed. A test checks that zstd 9 shrinks it at most threefold |
| Fast wrong answers | Every read is checked, and homes and lake are audited afterwards |
| A lucky short trial | Trials only find the neighbourhood. The reported run is full length and has no second try at its rate |

## Checking every answer cheaply

Keeping ten million rows in the generator would cost gigabytes, and checking linearizability of
arbitrary histories costs more than serving them. Two rules avoid both:

1. A row is a pure function of the seed, its place and its revision. The generator keeps only the
   revision.
2. No two writes to one row are in flight together. A read must then show a revision between the
   one acknowledged before it began and the one last sent, with exactly that revision's content.

Updates say `revision = revision + 1` and send the content of the revision that they expect, so a
write applied twice leaves a row that matches no revision. The lake's audit sums a value that
differs for every row and revision, over live rows and over history.

The price of rule 2 is that the benchmark has no contention on single rows. That favours
PostgreSQL, which would wait on row locks across a commit; Tidewater runs a database's writes in
turn either way.

## PostgreSQL's side

The same generator, with its own protocol and prepared statements. It gets advantages that
Tidewater doesn't: all data in shared buffers, no checkpoint during a run, no forwarding hop, and a
logical decoding consumer that throws the changes away and whose own CPU isn't counted. Its number
of connections is the best of four.

The first version was unfair to it. Each run opened new connections, so PostgreSQL was charged for
backends that were still loading their catalogs and mapping shared memory, and for their exit: at
200 writes a second, 256 connections cost the primary 0.76 cores and 128 cost 0.42. Now both systems
get a warm-up on the same connections, and CPU is read before those are closed.

It was unfair a second time. On some machines its p99 was about 100 ms at any rate, so its search sank below
1,200 writes a second, where it does 750 for each core-second, and our ratio would have been near 6. It was
filling each new 16 MB segment of its log with zeros. At 3,500 writes a second, `wal_init_zero = off` gave a p99 of 1.8
to 3.6 ms and segments of 1 MB gave 6.7 to 9.6, so it has the first.

Both preloads are digested before a run: PostgreSQL's is vacuumed and checkpointed, and ours compacted.
Ours used to be shredded half a minute later, inside a short run.

## What 0.2.0's method missed

| Fault | Now |
| --- | --- |
| Thirty seconds seldom held a checkpoint | 240 s. A run gives up once over 1% of its planned requests have been slow, so backing off is quick |
| Reads had no limit | Their p99 must be within 10 ms too, on both sides |
| Two unlucky trials ended the climb | A trial is judged by its median second, and the climb ends only if 1.4 times the rate fails too |
| A ratio was printed for runs that didn't count | Both sides must keep every limit |
| Each commit had its own generator | `--program` runs any build under this one |
| Only fifteen short statements | `--traffic orm` has 63 long ones in three ORMs' spellings, with pages of 30 rows, joins of 12, and transactions on two tables. A transaction counts as one write |
