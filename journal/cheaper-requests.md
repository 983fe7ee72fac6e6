# Where a request's time goes, and fewer waits for a write

## The problem

An edge's thread fills its core at any rate, so only [a cheaper request or a cheaper turn](shape-of-a-turn.md) raises the rate that keeps a p99 of 10 ms. We had no budget for a turn, and
didn't know what the slowest writes wait for.

**No line of the budget was made much smaller.** What was gained is that the slowest hundredth of writes wait for the disk four times, where they waited seven. Each wait is about two turns.

## How it was measured

The real app ran with `--seed 7` on a 32-core EPYC, with servers on 9 cores, one serving thread on each edge and 14 app servers. The build was optimised but not guided, with the engine and the edge
in 32 units. It had temporary timers around the parts of a turn, counters of waits, and switches. Variants took shuffled turns of 250 ms on one cluster. No answer was wrong.

**Builds kept the machine's other half at a load of 100 to 260.** They shared its memory and its disk, so a read of the disk took 1.4 to 4.5 ms on average, and the write p99 was over 20 ms in every run.
Counts are sound, times are high, and **the effect on the p99 and on the highest rate was not measured.**

## The budget

These are µs of a loop's thread for each request, after the changes below. Each column is 7 s of one run.

| Writes a second | 3,000 | 4,200 |
| --- | --- | --- |
| Calls in a turn | 2.6 | 7.0 |
| Reading sockets, with TLS, frames, checks and routing | 20.5 | 15.5 |
| The engine, in runs that end | 27.5 | 25.8 |
| The engine, in runs that miss a page | 17.4 | 14.5 |
| The rest of the bursts: dispatch, Raft, applying and eviction | 26.2 | 21.5 |
| Starting reads of the device | 17.9 | 7.9 |
| Sending to peers | 6.9 | 3.1 |
| Encoding replies and sending them to clients | 24.2 | 17.4 |
| Together, without sleep | 141 | 106 |

At 4,200, a read's run takes 19 µs if it ends and 17 if it misses, and a write's takes 65 and 39. For 6,000 writes a second the whole must be under 71.

A profile at 3,500 divides the same thread in another way.

| Share | Where |
| --- | --- |
| 25% | The kernel. Sending is 11.5, of which 5 wakes the receiver. Starting reads is 7, receiving 2, waking the log's thread 0.9 and `epoll` 0.6 |
| 12% | SQLite |
| 11% | The page cache. Over half of that waits for memory, in up to four dependent steps for a page |
| 8% each | The engine; copying and comparing memory; generic code such as maps and counts of references |
| 6% | The front door and the router |
| 3.5% | The allocator |
| 2 to 3% each | Dispatch; Raft; TLS; packs |

Outside the loops, a request took about 10 µs in the three logs' threads, 5 in the threads for files, 4 in workers, 3 in tokio, 6 in the lake and 2 in the store, at 3,500 with two releases.

**We had guessed that a turn's fixed cost was `epoll`, clocks and passes over groups.** Those are about 2% together. The kernel's part of it is sends and the start of reads. A client
has about one reply in a turn at any of these rates, so its send is nearly a cost of the request.

## Fewer waits for a write

A write waited once for each page that it lacked. The page at which its runs stopped was a table's in 39% of them, an index's in 34%, and a root in 26%. For reads the shares were 66, 14 and 18.
Each row adds to the one above, at 3,000 writes a second, with 6 s for each.

| | Waits for a write | Writes with five or more | Waits for a read | The engine, µs a request |
| --- | --- | --- | --- | --- |
| Before | 1.37 | 5.9% | 0.75 | 49.0 |
| A statement that misses asks for the roots of all the trees that it is known to read | 1.14 | 3.1% | 0.70 | 48.0 |
| A write gets [stand-ins](request-pages.md#fewer-waits) for leaves, and runs on past its key | 1.06 | 1.9% | 0.72 | 47.8 |
| A transaction runs on into its next statement | 0.99 | 0.9% | 0.71 | 47.5 |

All were kept. In another run, stand-ins alone took a write's waits from 1.24 to 1.13. Over 80 s at 3,500, with the changes on in every other second, writes with four waits or more fell from 7% to 2%.

- **Stand-ins had been kept from writes,** since a write's next pages depend on its rows. That is so only for the row that it changes. So a write's stand-in has no row to find, and
  the write goes on to the indexes and statements that don't need one. The kept version differs in this from the measured one, which gave an insert made-up rows and an update none. It had 0.94 waits for a write, at 0.69 for a read.
- **Roots were the surprise.** A database has about 550, so a cold table has lost all of its own. A statement remembers up to twelve, which are the same in each database that shares its connection.
- **Going on past the key gained nothing here,** as no page of keys had yet left the cache in these short runs. That begins with the first checkpoints, so it was kept.

An edge also took about 20 s to notice that the kernel's cache had stopped helping, and only then read past it. Each answer of its sample now weighs four times as much. The share of direct reads in a
run of about 40 s rose from 53% to 87%. The 20 s are from the run of 80 s.

## What failed

| Idea | Result |
| --- | --- |
| In a busy turn, hold a quick reply until its connection has another, or until its request is 3 ms old | Sending to clients fell from 17.4 µs to 16.9, and to 15.5 with a bound of 6 ms. That is at most 2% of the loop, for slower reads. We had expected 5% |
| Send before a turn's SQL and not after it, with a burst of its own for Raft's messages | It costs about 1.5 µs a request, and needs no further system call. On paper a cold write passes a third fewer turns. The machine was too noisy to show it |
| Stand-ins for the pages that map children to parents | They are 0.4% of a write's misses |
| Ask for the ring's next page when its tail is nearly full | It was never missing in these runs |

The profile ruled out two more. SQLite's compiler flags can reach only its 12%, which a [guided build](guided-builds.md) already serves. The log's thread spends a third of its time in going to sleep and waking,
and a sync has three parts to wait for on this file system: the data, the inode and the flush.

## Age

One run had 600 databases at 700 writes a second, which is about the real app's rate for each row. It had the changes above and no release, and ran on the busy cores.

| Minute | Second | Fourth | Seventh |
| --- | --- | --- | --- |
| Waits for a read, and for a write | 0.73, 0.96 | 0.83, 1.09 | 0.88, 1.30 |
| Reads of the device for a request | 0.88 | 1.03 | 1.26 |
| MB a second that the loops read | 12 | 13 | 14 |
| MB a second that the threads for files read | 3 | 8 | 9 |

**So most of the growth in bytes is the checkpoints' own reading,** as they fold and clean blocks, and not the requests'. Requests wait a quarter more often, and need 1.34 reads for a wait where they needed 1.15.
We infer that the first comes from more rows and keys in the same cache, and the second from chains. The target of 10% after 15 minutes is missed by these counts, and nothing was changed for it.

## What to try next

- Two thirds of a read's misses are a table's leaves, so only more rows in the same memory would spare them.
- A cached page is up to four waits for memory. A table that finds its bytes in two would save perhaps 3% of the loop.
- A transaction whose first statement stops at a root could ask for its later statements' roots too.
- A fold reads its whole block, although the leader's cache has many of its pages.
