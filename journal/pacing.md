# Waiting only when it pays

## The problem

The [beat](beats.md) of 2 ms began at 4,000 arrivals a second, when one thread was a third busy, however many cores lay
idle. A write's median was then 4.4 ms and a read's 2.5, where PostgreSQL had 3.3 and 0.5. Three mechanisms decided
when to wait: the beat, naps that followed the requests in flight, and a trial of the other pace every two seconds.

## What each length buys

One region with one thread on each edge, 1,000 small databases and six reads to a write, over HTTP/1.1 from a throwaway
generator. The machine was busy with other work, and each run lasted 1.5 s, so a tenth means nothing. The threads
saturated at 65,000 requests a second and 43 to 47 µs each, with or without a beat. These runs are at 32,000, on a disk:

| Beat | Syncs | A thread's load | µs a request | Medians of a write and a read, ms |
| --- | --- | --- | --- | --- |
| None | At once | 0.92, 0.91 | 106, 102 | 1.3, 0.7; 1.0, 0.5 |
| None | Every 1 ms | 0.89 | 94 | 1.5, 0.5 |
| 0.5 ms | At once | 0.85 | 98 | 1.4, 0.8 |
| 0.5 ms | Every 1 ms | 0.78, 0.78 | 81, 84 | 1.7, 0.7; 1.7, 0.7 |
| 1 ms | At once | 0.76 | 86 | 1.8, 1.2 |
| 1 ms | Every 1 ms | 0.71, 0.65 | 77, 71 | 2.3, 1.3; 2.1, 1.2 |
| 2 ms | Every 2 ms | 0.53, 0.50 | 55, 53 | 3.9, 2.1; 3.8, 2.0 |

So at half of what it can take, a thread that never waits is nine tenths busy, and answering at once doubles its cost.

## The rule

The planner that wakes threads now also sets the beat, every 50 ms. It doubles the beat while the busiest thread is
full, and halves it while there is room. The naps and the trials are gone. Clients that wait for each reply needed
the trials, and now need nothing: a beat that holds them back leaves the thread idle.

- **The beat's own saving counts as load.** With one threshold for every length, a thread at three quarters of its
  limit would stay at 1 ms, which cost 62 µs a request against 43.
- **Cores go before long waits, until half of them are taken.** Beats first would keep the old cost everywhere, but an
  edge of eight cores would make everyone wait at a tenth of its limit. Cores first to the very last would make an edge
  dear until it was saturated. So an edge must know its real share of the cores, which the benchmark now tells it.
- **A starved thread batches.** Its load is [capped by its CPU time](threads.md#a-full-thread-that-shares-its-core), so
  that it wakes no neighbour. The first rule took that for room, on a machine that had none.
- **A thread sleeps before the beat shrinks.** Otherwise two threads fill their time with waking, and both stay.
- **Few connections.** A connection moves only if that narrows the gap, since eight on three threads would otherwise
  change places for ever. A full thread that can give nothing away wakes another, whatever the mean says.

The price is that an edge under half of its limit uses up to twice the CPU that it did.

## The longest beat

On [the real app](real-app-benchmark.md) the write p99 was 11.5 ms while the edges used under half of their cores. Each may wake three
threads, so the second already allowed the beat of 2 ms. An app's batch takes about a millisecond, and a request waits behind one
again after each missed page and each crossing between threads.

One build switched settings every 3 s under `tidewater bench --seed 7 --rate 2000 --databases 600`, with two threads on each edge.
Each figure is the median of single seconds: six of a run beside a little other work, and twelve of one on a crowded machine, of which
only the CPU means anything.

| Beat | Write median and p99, ms | The best second's p99 | Read median and p99, ms | The servers' cores in each run |
| --- | --- | --- | --- | --- |
| 2 ms | 5.1, 12.4 | 8.5 | 3.5, 9.2 | 4.28, 3.78 |
| 2 ms, with a sync every 1 ms | 4.6, 9.2 | 8.4 | 3.7, 8.2 | 4.39 |
| 2 ms, with looks for pages that never gather | 5.5, 11.4 | 8.8 | 3.8, 9.3 | 4.50 |
| **1 ms** | 4.0, 9.4 | 7.2 | 3.1, 7.8 | 4.82, 4.01 |
| 1 ms, [keeping what a look finds](waiting-for-pages.md#keeping-what-a-look-finds), as do those below | 4.4, 10.5 | 7.4 | 3.5, 9.2 | 5.10, 3.91 |
| 0.5 ms | 3.2, 7.6 | 5.5 | 2.4, 6.3 | 5.01, 4.20 |
| 1 ms, with no look as a burst ends (four seconds) | 4.7, 13.4 | 9.9 | 3.7, 11.7 | 5.21 |

The first run grew noisier as it went, so only the beat's own effect stands out. Several threads now stop at 1 ms until all are awake.
A lone thread of two keeps the 2 ms, since it has no crossings and the second thread is the dearest.

Builds with and without both changes then ran in turn, for 24 s with one release. No answer was wrong. Other work on the machine moved
the figures more than the change does, and favoured the new build's latency, so these runs don't show that the limit is now kept.

| Build | The machine's load at the start | Write median and p99, ms | Read median and p99, ms | Writes a core-second |
| --- | --- | --- | --- | --- |
| After | 5 | 3.2, 35.1 | 2.4, 20.9 | 400 |
| Before | 14 | 6.0, 39.2 | 4.4, 34.3 | 476 |
| After | 21 | 2.1, 8.6 | 1.6, 6.6 | 401 |
| Before | 14 | 6.4, 42.8 | 4.6, 38.4 | 435 |
| After | 26 | 10.8, 47.9 | 7.9, 43.3 | 496 |
| Before | 71 | 15.0, 102.9 | 11.3, 92.2 | 466 |

## The lock

With six threads, 12% of their CPU time was under the core's lock, or about 6.5 µs a request. No function had over 0.7%.
We read that as lines of memory that come from another core's cache, but had no hardware counters to show it. A third of it is
paid for each burst or entry, and not for each request. The threads waited for a core for up to three quarters of the time, so
throughput said nothing. These are single profiles, whose shares include about one point of warming outside the lock.

| Change, each on top of the last | Effect |
| --- | --- |
| Spinning for up to 100 µs before sleeping | 0.17 to 0.20 switches of context a request, from 0.27 to 0.34. No change in CPU could be seen |
| Only the first thread makes entries and speaks for Raft | 13.0% under the lock, from 14.0% |
| A burst first lets all ready tasks add their calls | 11.4% |
| Workers are woken and leases read outside the lock. A worker is woken directly, and reports to the thread that asked | Not measured alone |
| Not kept: each thread's beat at its own offset | Nothing that could be seen |

A ninth of the work is still serial, so eight threads would keep the lock nine tenths busy. Six times one core's
throughput is therefore not shown. A lock for each group would help little while an edge leads one group: two thirds of the serial
part is finding, lending and settling each request in that group. The next step is a table of published views, from which a
read takes its snapshot with no lock.

The real app has more under the lock: 16% of the serving threads' time, in one profile with three threads on a busy machine. Eviction is
23% of that, looks for pages 15%, and SQL 5%. Six threads would keep the lock always busy, which probably explains why a full edge
stops at 4.4 cores. That edge itself was not profiled.
