# One loop in place of the serving threads

## The problem

The serving threads shared the core under one lock. To get round it they ran SQL on snapshots and checked the result afterwards, and to
save wake-ups they read clients on a beat that a planner chose. An edge still stopped at 4.4 cores, and no other part could keep its
sockets or its reads on the core's thread, since that was one task among many. [Loops](loops.md) has the plan that this is the first step of.

## What was built

One thread owns the core, and its turn is in `edge/src/shell/turn.rs`. The lock, speculation, the thread that spaced syncs, beats, the planner and
movable tasks are gone. The rest of the node is a plain tokio runtime.

| Question | Choice | Why |
| --- | --- | --- |
| How does another thread ask the core something? | It mails a closure, and awaits the answer | One kind of input serves jobs, receipts, leases and news of peers |
| And one that can't await, such as the check of readiness? | The loop shows a few facts, 10 to 20 times a second. A lease is shown by its end, and again as soon as it changes | Under the lock, a stuck core hung that check. Now facts that are 3 s old say that the edge is stuck |
| Where is the fair queue? | In the core | The simulation now runs it, with bursts of one call on half of its seeds |
| What is kept of a waiting call? | One entry in the core, with its lease, whether its caller has gone, and its slow work. The shell keeps only the way back | There were five maps and sets. Calls still wait in the queue of what they wait for, such as a lock |
| Is a call's id the front door's ticket? | No. It is a slot and a count | A second reply to an id that was used again would reach another client. Now it stops the node |

## What it gains by itself: nothing

All figures are of the real app at 2,000 writes a second, with servers on 12 cores, in the `quick` profile but for 0.4.1. Each table is one run of
12 turns of half a second for each variant. **The machine was shared with builds, at a load of 20 to 150 on 32 cores,** so only the differences
mean much, and the latencies are far worse than a quiet machine's.

This build had the loop, the links and the reads by completion, and clients still came over HTTP/2. There were 3,000 databases.

| | µs a request | Of that, the loop; tokio; the log | Medians of a write and a read, ms |
| --- | --- | --- | --- |
| 0.4.1 | 277 | | 18.6 and 16.0 |
| The loop | 367, or 33% ± 5 more | 180; 165; 14 | 8.7 and 5.7 |

So a client on HTTP/2 is answered sooner, and **costs a third more CPU than it did on beats**. No wake-up or lock stands out in its profile. We
infer that it is the smaller batches, and the two crossings between threads. The loop pays only for clients that it reads itself.

## What was tried on top, and left out

These had the direct protocol, and 300 databases. The loops were about 90% busy.

| Change | µs a request | Against none | The log's thread, on one edge | Medians of a write and a read, ms |
| --- | --- | --- | --- | --- |
| None | 213 | | 4.6 | 5.3 and 3.4 |
| The log is written with `O_DIRECT` | 209 | -1.8% ± 1.8 | 4.2 | 5.4 and 3.4 |
| Syncs start at least 1 ms apart | 209 | -2.0% ± 1.1 | 4.4 | 4.7 and 2.9 |
| Turns start at least 0.4 ms apart | 199 | -6.6% ± 1.0 | 4.5 | 6.4 and 4.3 |

The first two are within the noise. Spacing syncs also gained nothing over HTTP/2. The log's thread hardly worked less, so syncs seem to have been about 1 ms apart anyway on this
busy disk, and it deserves another try on a quiet one. It would slow a client that writes in sequence, so it would have to depend on the load. The third is a beat by
another name. It costs every request nearly 1 ms, which the target for medians can't spare.

We had meant to write the log from the loop, with the kernel's asynchronous calls. A small C program wrote and synced 8 KiB 800 times in each way, twice.

| Way | µs of the caller's CPU for each | Sleeps |
| --- | --- | --- |
| `pwrite` and `fdatasync`, as now | 68 and 29 | 2.1 to 2.5 |
| The same with `O_DIRECT` | 41 and 22 | 2.0 to 2.2 |
| `O_DIRECT` and `O_DSYNC` | 44 and 18 | 2.0 to 2.2 |
| Those by AIO | 48 and 50 | 1.0 |

The disk's delays swamp this too. But AIO was no cheaper, and the whole of the log's thread is 6% of a request. It stays, and with it
one way of meeting a disk that is full, failing or hung.

## Where the loop's time goes

One profile of 3 s, with the direct protocol and 1,000 databases. A request cost 224 µs, of which the loops took 194, the logs 14, and the lake and the store 10.

| Share of the loop | Where |
| --- | --- |
| 21% | The kernel: sockets and reads of the device |
| 15% | SQLite |
| 13% | Generic code that has no crate's name, such as maps, vectors and eviction's `retain` |
| 11% | The engine, with the lookup of pages |
| 8% | Copying and comparing memory |
| 6% | The edge's dispatch, commit and apply, and the turn itself |
| 5% | Packs and the page cache |
| 4% | Encoding and decoding, over half of it MessagePack |
| 3% each | The allocator; Raft; the model and schemas; the front door |
| 4% | TLS and the links |

We had expected the passes over all groups in each burst, and the reads of clocks, to show. `take_outputs` has 0.4% to itself, the turn 0.3% and the clock about as much, with
two led groups to an edge. So no set of touched groups was built. It becomes necessary with [more groups](several-loops.md).

**No line is hot, and the whole is twice the prototype's 94 to 100 µs at this rate.** The prototype ran on a quiet machine, so some of that is
not the code's. In a run that fell 0.6 s behind, for a reason that we didn't find, the direct variants took 110 to 175 µs. So the size of a batch may matter more
than any function. What we would do next is to count the requests in a turn on a quiet machine, and to try running each turn's calls in order of their statements and databases.

## What the simulation still lacks

It runs the queue, but no call there has a lease or loses its caller, and it charges no time for SQL. Scenarios and cluster tests cover leases and callers who leave.
