# What a request costs, and what made it cheaper

## The problem

With six reads to a write, a saturated cluster gave about 2,600 writes a core-second, against
PostgreSQL's 1,400. The edge's profile was flat, so no one function was to blame.

## Method

`tidewater bench --databases 3000 --regions 1 --seconds 6 --rate 7000 --threads 2 --no-lake-audit` on
an 8-core AMD EPYC virtual machine, with variants run in turn. Most runs were ended once they had
printed their figures, so each answer was checked but the closing audit was not made. Runs this
short leave out most checkpoints and compaction.

The machine was noisy: one binary gave 2,575 to 3,428 writes a core-second in five runs. Differences
under about 15% are therefore not shown by these figures, and every run is listed.

## Where the time went

One edge's serving thread at 6,000 writes a second, before any of this and before it worked in turns
(`perf record --call-graph dwarf`, callees included):

| Step | Share |
| --- | --- |
| The gateway, from headers to the reply's JSON | 20% |
| Sending replies to clients | 16% |
| The engine, of which SQLite's `step` is 9% | 15% |
| Sending to peers | 12% |
| Receiving, from clients and peers | 5% |
| Waking the log's thread | 3% |

The log's thread added another seventh to that. Nearly half of `memmove` was pages that were not in
the CPU's cache. Large futures, the first suspect, were 0.4% of the thread.

## Fewer syncs: kept

A fast disk let each node sync at every turn, for two or three writes. A sync wakes two threads,
takes interrupts, and is followed by acknowledgements to peers. Now a node with a dozen or more
requests in flight starts one every third turn, about 2 ms apart. Reads don't wait for syncs, and a
quiet node syncs at once. Nothing is acknowledged earlier than before.

| | Writes a core-second | Ack p50, ms | Ack p99, ms | Disk flushes a second |
| --- | --- | --- | --- | --- |
| Every turn | 2,575, 2,775, 3,428 | 4.3, 3.8, 3.1 | 14.6, 10.8, 6.8 | 3,854, 3,966, 4,389 |
| Every third turn | 3,168, 3,254, 3,476 | 4.4, 4.4, 4.3 | 11.5, 10.9, 9.6 | 1,262, 1,264, 1,249 |

An earlier trial, with turns of 1 ms, went from 3,041 to 3,667 with a fixed gap of 2.5 ms. Both rows
were built with one codegen unit for the hot crates, which was not kept.

The gap follows the requests in flight and not their rate. A gap that followed the rate would hold
clients that wait for each reply down to whatever rate turned it on.

## Less work for each request: kept, though too small to see

- A statement's columns are spelled out as JSON once, when it is prepared. Each reply used to encode,
  decode, allocate and escape every name and type: 20 strings for a row of ten columns.
- A request sets one timer instead of four.
- A database's header is read in place, not from a copy of its page (0.6% of the thread).
- A member no longer reads a database's previous delta to learn its page count (1% with writes only).

The first three together gave 2,098 against 2,172 before, without turns. That load can't show a gain:
a thread that never naps spends what it saves on smaller batches.

## Not kept

| Tried | Writes a core-second | Without it |
| --- | --- | --- |
| jemalloc with huge pages | 3,094; 3,031, 3,117 | 3,041; 2,746, 3,409 |
| glibc's allocator with huge pages | 2,622 | 3,041 |
| One codegen unit for the hot crates | 2,746, 3,409 | 2,631 |
| `send` instead of `writev` for replies | 3,182, 3,063 | 2,746, 3,409 |
| A peer's sender waits for the ready tasks | 2,859, 3,050; 3,372, 3,537 | 2,746, 3,409; 3,168, 3,254 |
| Turns of up to 1.1 ms, not 0.7 | 2,841, 3,548 | 2,746, 3,409 |

A wrong guess: mimalloc's allocation was 5% of the profile, all cache misses, so an allocator that
hands back the block that was freed last should have won. It didn't: the serving thread's user time
was the same under jemalloc. Its runs did have the lower p99 (7.1 to 8.9 ms against 8.3 to 14.2), but
the load generator was using it too.

The peer's sender saved only 2 to 4% of TCP segments. Copying replies for `send` would leave each
connection holding a buffer as large as its largest reply.

All of jemalloc, `send`, the waiting sender, 1 ms turns and a 1.5 ms gap together gave 3,580 and
4,039, with a p99 of 9.7 and 8.6 ms. Some of these are probably worth a few percent each, and a
quieter machine could tell which.

## Writes only

One run each, before syncs were spaced. `--reads 0 --rate 30000` gave 10,417 writes a core-second, but
with a p99 of 94 ms. With fixed turns of 1 ms it gave 9,836 and 19 ms. One database took 5,000 writes a
second (`--databases 1 --reads 0`) with a p50 of 0.6 ms and a p99 of 33 ms, or 4.0 and 6.8 ms with
those fixed turns. The cause of these tails was not looked for.

## Where it stands

With [the stalls](stalls.md) gone and [turns](turns.md) working at any load, a request costs about 35 µs on the small
machine. The edges' profile at 9,000 writes a second, callees included:

| Step | Share |
| --- | --- |
| The kernel sending replies to clients, a third of it in waking their threads | 22% |
| Other sends and all receives | 10% |
| The gateway, from headers to JSON | 14% |
| Finding the database and running SQL, about half of it cache misses on pages and maps | 15% |
| The log's and the checkpoint's threads | 9% |
| hyper, tokio, Raft, applying entries, allocation and the rest, none over 2% | 30% |

Four times PostgreSQL would need about 19 µs on that machine, and the kernel's part alone is 15. So no tuning
reaches it while each statement is its own HTTP exchange. Thin link-time optimisation won three pairs of six
(3,930, 3,364, 3,747, 2,935, 3,778 and 2,797 writes a core-second, against 3,460, 3,467, 3,442, 3,060, 2,967 and 2,843),
which says only that this way of measuring can't see a few percent.

## Seeing a few percent

A host's speed drifts by a fifth within minutes, so two runs in turn measure the host. Dividing by the load generator's
CPU didn't cure that: one binary's ratio still ran from 1.25 to 1.41. Two things did.

- **For a setting,** one run of four minutes at 7,000 writes a second, which switches among the settings at random every
  two seconds. The standard error is 1.0 to 1.8%.
- **For a build,** two clusters at once on one machine, at 3,500 each, and then again in the other order. It is 0.2%
  within a run, and about 1% between runs.

Both count the serving and log threads of three edges.

| Change | CPU | Ack p50, p99, ms | Kept |
| --- | --- | --- | --- |
| None | | 3.9, 6.1 | |
| Touch each call's first pages before running any of a burst's | −3.4%, −4.3% | 3.9, 6.0 | |
| And the tables' roots | −5.7% | 3.9, 6.0 | **Yes** |
| That, with one codegen unit for our hot crates, at 3,500 | −3.6%, −2.2% | As before | **Yes** |
| Thin link-time optimisation on top | −1.6%, −2.5% | As before | No: every release build would link DataFusion again, for many minutes |
| A peer's sender waits for the ready tasks | −3.3%, −1.7% | 3.9, 7.0 | No |
| Replies copied into one buffer, for `send` | −2.1%, −0.9% | As before | No: connections would keep large buffers |
| Turns of 850 µs | −5.6%, −2.7% | 4.4, 7.0 | No |
| Of 1,000 | −5.2% | 4.8, 7.9 | No |
| Of 1,200, and a sync in every second one | −6.9% | 4.8, 7.8 | No |
| Of 1,000, and a sync in each | +8.7% | | No |

Longer turns buy a twentieth with a millisecond of every user's wait, and on the slower processor they would break the
10 ms limit at a lower rate.

The touching works because about a tenth of the thread's time was single loads, each waiting for the one before: the map
of views, the table of pages, its leaf, the header, SQLite's first page. A turn has a dozen calls for different databases,
whose loads don't depend on each other. Plain loads are enough, so there is no `unsafe` prefetch. We had hoped for a fifth
from this whole table. What remains cold is each connection's state, in hyper, tokio and the kernel, where we can't reach it.
Profile-guided builds were not tried.

## Leaving hyper, for plain requests

About 13% of an edge's samples were in hyper, header maps and the buffers of `bytes`, nearly all as misses in the
CPU's cache. A connection now starts in a loop of our own over `httparse`, which takes only a `POST` to `/db/` with one
`Content-Length` and nothing unusual. It never refuses a request: anything else hands the connection, with what has been
read, to hyper for good. So the only new risk is reading a request differently, and a property test with damaged
requests holds the two readers equal. Going back from hyper was left out, as hyper doesn't say when a request has ended.

One region with one thread on each edge, on two 8-core machines, three times on each, alternately. The builds differ
only in the prefix that the loop takes.

| Offered writes a second | hyper: for each core-second | Our loop |
| --- | --- | --- |
| 3,000 | 1,243, 1,135, 1,284, 1,298, 1,620, and one not kept | 1,219, 1,216, 1,372, 1,389, 1,377, 1,457 |
| 12,000, saturated | 1,488, 1,512, 1,536, 1,929, 2,063, 2,068 | 2,201, 2,370, 2,430, 3,505, 2,622, and one not kept |

It passes the bar of a tenth when the thread is full, and doesn't at a third of that, where waking dominates. On the
32-core machine at 6,000 a second it gave 1,951 and 1,955 against 1,860 and 1,887, with hyper's queues already
growing (p99 90 and 303 ms, against 15 and 25).

## Huge pages, after all

Two earlier trials had found nothing clear. Our first one now found nothing either, because it set the variable with
jemalloc's prefix, which this build doesn't read. With `MALLOC_CONF`, seven pairs of runs on three kinds of machine gave
3, 3, 7, 8, 9, 10 and 16% more writes for each core-second, for 4% more memory and no worse p99. They are now on.

## Plans that were thrown away

SQLite plans a statement again when a value that shaped its plan is unbound, and `LIMIT ?` is such a value. We unbound
everything after each run, so most of an ORM's queries were parsed and planned each time. Now numbers stay bound, and
SQLite itself notices when one changes. `SQLITE_DBCONFIG_ENABLE_QPSG` would also stop the plans that are made again
for an argument of 0 or 1, about 2% of the default traffic's cost. It would cost users their indexes for `LIKE ?` and
their partial indexes, so it stays off. The ORM traffic writes its limits as literals, so the benchmark doesn't show this gain.

## What is left

The profile of a saturated thread is flat, and about a third of it is the kernel's. No function of ours has over 3%. The
largest are the first touches of a connection's state, of the name's entry and of the database's pages. Not done: calls
to one's own node are still encoded, and each call still sets a timer. [Beats](beats.md) has the next step, a later profile, and
profile-guided builds.
