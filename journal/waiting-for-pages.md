# Waiting for a page without a thread

## Problem

On [the real app](real-app-benchmark.md) an edge cost about 300 µs a request. A profile at 1,000 writes a second, on a busy machine,
gave the three edges 3.05 cores. Workers that ran cold requests had 0.8 of that, and preparing statements about 0.4.

The two were linked. The app has about 840 statements, and a connection kept at most 256. Each of up to 32 workers needed a
connection of its own for each version, so even a larger cache would have stayed cold.

## What a read costs

A C program read at random from a file of 1 GB that the kernel had dropped, on a virtual machine's disk, 4,000 times.

| Way | CPU, µs | Time, µs |
| --- | --- | --- |
| A read that blocks, of 1 KB; 16 KB; 64 KB | 36; 42; 62 | 92; 99; 142 |
| The same with `O_DIRECT`, of 1 KB | 30 | 78 |
| **A read that may not wait, and another later,** of 1 KB; 16 KB | 11; 17 | 78; 83 |
| The kernel's asynchronous reads with `O_DIRECT`, singly; 16 at once | 7.5; 6.5 | 74; 75 |

So sleeping and waking are two thirds of the cost. The last two rows include a pause of 1 ms for every 16 reads, so their times say
little of the device. We first took them for its limit, which was wrong.

## Options

| Option | |
| --- | --- |
| Workers that run the request, as before | Each miss sleeps, and each worker holds a connection |
| A stack for each request, suspended at a miss | It runs once, but still holds a connection, and the engine keeps state for each thread. Not built |
| Asynchronous reads with `O_DIRECT` | 4 µs cheaper, but it gives up the kernel's cache, which a real edge has. Not built |
| **Stop the request, look for its page now and then, and run it again** | It needs no thread and no second connection. A request runs once more for each miss |

After 12 misses or 50 ms a request still goes to a worker, so long chains of misses and slow disks cost what they did.

## Each change

`tidewater bench --seed 1`, with switches in one build, at 1,500 writes a second for 6 s each. Each edge had one thread and a beat of
2 ms. The machine had three times more work than cores, and with everything on, four such runs gave 592 to 637 writes a core-second.

| Change | Without it | By the profile |
| --- | --- | --- |
| Waiting without a thread | 499 | Workers fell from 0.82 cores to under 0.01 |
| 2,048 statements in a generation, not 128 | 585 | Preparing fell from over 0.16 cores to 0.04 |
| No new plan after a failure, or around an id of 0 or 1 | Not switched | Preparing fell to 0.007 |
| A reply within a node is not encoded | Not switched | About 0.04 cores before |
| The log is written in whole blocks | 605, which shows nothing | The kernel no longer reads a block before each write |
| A run of pages for a request that walks through them | 684, with twice the latency, which shows nothing | It reads 80 MB/s against 62. A trace shows one read in place of four |
| Small pages stay up to eight times as long | Not told from drift | A third of the misses in a trace were for pages of under 400 bytes |
| A page reads only the part of its chain that edits it | Not measured | Chains were a third of the kernel's work for cold pages |

Two tries to repeat these on a quiet machine were lost by the experiment's own faults. The first overloaded the edges and ran out
of time, and the second printed the wrong line. They still showed two things.

- An overloaded edge spent a third of its time on the calls that waited, each of which woke ten times a second to see whether its
  leader had fallen silent. A call to the node itself no longer does.
- One thread is full at about 2,000 writes a second in the region, or 205 µs a request (AMD EPYC family 25).

| Of that thread and the log's | µs a request |
| --- | --- |
| Fetching pages, in the kernel and outside it | 35 and 11 |
| SQLite and the engine, of which over half is in runs after the first | 39 |
| Copying cached pages | 9 |
| The edge's own code, and Raft | 25 and 6 |
| The gateway, HTTP/2, JSON and TLS | 16, 15, 9 and 7 |
| Sockets and waking | 25 |
| The log's syncs | 10 |
| The rest | 9 |

Four times PostgreSQL would be 80 µs in all. No one part stands in the way now.

## Keeping what a look finds

A look read its page and threw it away, and the request read it again. Now the page joins the cache as a snapshot's does, unless it has
changed meanwhile. A run of pages is still read twice. With a switch in one build, at 2,000 writes a second on a crowded machine, the
servers took 3.91 cores against 4.01, as medians of twelve seconds each. An earlier and shorter try gave 5.10 against 4.82, so this
is within the noise. Looks were 2.3% of a profile, and the gain can hardly be more.

## What it costs

- The serving thread starts every read itself, so it is full sooner, and a second thread wakes sooner.
- Connections may take 128 MiB however small the page cache is, and a block's head takes 96 bytes, not 72.
- SQLite no longer guesses that `flag = ?` keeps half of the rows when it is given 0 or 1, and not a quarter.
