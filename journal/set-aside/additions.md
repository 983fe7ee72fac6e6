# What that work added to other entries

## To [one-region.md](../one-region.md)

The first cause [has since been mended](../busy-is-not-sick.md). A handover also slowed the new leader's own databases for seconds. Cold pages are the likely reason.

## To [pacing.md](../pacing.md)

### The longest beat

On [the real app](../real-app-benchmark.md) the write p99 was 11.5 ms while the edges used under half of their cores. Each may wake three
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
| 1 ms, [keeping what a look finds](../waiting-for-pages.md#keeping-what-a-look-finds), as do those below | 4.4, 10.5 | 7.4 | 3.5, 9.2 | 5.10, 3.91 |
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

The real app has more under the lock: 16% of the serving threads' time, in one profile with three threads on a busy machine. Eviction is
23% of that, looks for pages 15%, and SQL 5%. Six threads would keep the lock always busy, which probably explains why a full edge
stops at 4.4 cores. That edge itself was not profiled.

## To [releases-under-load.md](../releases-under-load.md)

done, or after 3 s. A stage and its widening do so for the databases that they open. A pause or a withdrawal doesn't wait.

### Retiring

At a tenth of the peak, on real machines, the largest region stalled for a minute from the moment of release 84. That retires a dropped
column, so every database went the long way, on up to 32 threads an edge at the serving threads' priority.

The shortcut now drops b-trees, and rewrites a table's rows in place through a second table over the same root page. Copying the table, as the
long way does, would log its indexes too, and give it roots that depend on the versions skipped. The price is that databases made after a retirement
have other roots than older ones, and so need their own connections. The tests compare everything but the schema's roots and order in that case.

These are the engine's CPU and delta in the example `release_costs`, for a workspace of 30 rows: one run, on a busy machine.

| Release | The long way | The shortcut |
| --- | --- | --- |
| 84 | 19.5 ms, 29 KB | 0.12 ms, 7.6 KB |
| Each of 79 to 128 | 11 to 28 ms | 0.04 to 0.15 ms |
| Five of those at once | | Up to 0.32 ms |

The first database between two versions takes 12 to 38 ms. Upgrades on workers now have a client's priority, and a group's sweep starts nothing
while two upgrades of any kind run there. Neither change was measured.

- Upgrades that still go the long way share an edge's 32 turns with the cheap ones that need a worker.

## To [stages.md](../stages.md)

Withdrawing a version that analysts have had brings back what it dropped, which older clients may have written meanwhile. A feed in SQL
is refused across that. An app's stream at first went on without those values. It now gets the same updates, for every database, since
a refusal would make its consumer load all of the app's tables again.

## To [stopping-and-slow-nodes.md](../stopping-and-slow-nodes.md)

A window in which the process [was busy](../busy-is-not-sick.md) doesn't count. Otherwise a heavy workspace would chase its group

## To [undoing-upgrades.md](../undoing-upgrades.md)

### Forks

A fork that was made with a version's changes has no record to undo, so it is listed. Its own first version can't tell whether it has them:
after a withdrawal, a fork of an earlier moment has the same one as a harmed fork. So the catalog records the source's version and the
releases that the rows then went through, and the undo follows that through forks of forks. No record says which restore was an undo, so a
fork of a mended source is listed too.

## To [upgrade-shortcuts.md](../upgrade-shortcuts.md)

Retiring a column of a table that is `WITHOUT ROWID` or has a generated or retyped column,
rebuilds, retypes, new constraints, DDL between two writes, writes that reach a virtual table or an

## To [waiting-for-pages.md](../waiting-for-pages.md)

### Keeping what a look finds

A look read its page and threw it away, and the request read it again. Now the page joins the cache as a snapshot's does, unless it has
changed meanwhile. A run of pages is still read twice. With a switch in one build, at 2,000 writes a second on a crowded machine, the
servers took 3.91 cores against 4.01, as medians of twelve seconds each. An earlier and shorter try gave 5.10 against 4.82, so this
is within the noise. Looks were 2.3% of a profile, and the gain can hardly be more.
