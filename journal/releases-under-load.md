# A release under a real app's load

## The problem

In `tidewater bench --databases 600 --rate 1000 --seconds 24 --each-second`, the second of the first release had a p99 of 200 to 900 ms.
An upgrade took 3 to 4 ms there, and 0.5 in the engine's example. Noting each upgrade's time and delta showed why.

## What each change gained

The machine had three to eight times as much work as cores, and these are single runs. Times in the benchmark are medians by the clock.
The example is the engine's `wide`, which counts CPU.

| Change | Where | Before | After |
| --- | --- | --- | --- |
| An image leaves gaps between the rowids of `sqlite_schema`. It was numbered as a replay is, so every database renumbered at its first upgrade | The benchmark's first release | 114 KB, 4.0 ms | 5.9 KB, and 0.3 ms with the next row's change |
| A connection for upgrades goes back to the pool. None ever had, as the pool took its schema for changed. A migration also opens its second connection only if it reads the clock | The example's table, and its backfill | 0.18 and 0.34 ms | 0.06 and 0.11 ms |
| Indexes that the long way makes get gaps too | The example's first new table | 20 KB | 2.3 KB |
| The long way at a home writes only the rows that change | The example's column, the long way | 47 KB | 1.1 KB |
| A survey reads the schema once less, copies it less, and seeks no suspect indexes | The example beside an own table | 1.8 to 2.6 ms | 1.1 to 1.5 ms, and 1.1 to 1.2 with the pool |
| A version that can drop nothing isn't decoded in search of dropped keys. This was measured with the fourth row | Waking after 78 releases | 217 ms | 179 ms |

## Warming up

A release outdates every pooled connection and prepared statement, and its upgrades read pages that no request does. So a group whose
app has 50 requests a second first runs its active databases' upgrades on snapshots, one at a time, and throws them away. That leaves the plan
worked out and the pages cached. On the first result it opens connections, and prepares what the old ones had. It logs the version when that is
done, or after 3 s. A stage and its widening do so for the databases that they open. A pause or a withdrawal doesn't wait.

| The benchmark's first release | Without | With |
| --- | --- | --- |
| Upgrades for a request that had to go to a worker | 124 of 128 | 3 of 62 |
| The 90th percentile of an upgrade on a worker | 3.1 ms | 0.9 ms |
| Lenses built on serving threads, in a profile of four releases | 56 ms each | Not among the 20 largest costs |
| Shipping a release | 0.3 s | 0.4 to 0.8 s |

That run warmed every database with a request in the last 20 s. For a release with no sweep, two thirds of them had lost the pages again by their
next request, so now it takes one in 5 s. This limit was not measured.

We rejected serving a new version's requests before the upgrade where they can't tell. Writes would still wait, and a read
could succeed at a version that its database then fails to reach.

## The p99 of writes

These runs have a release every 8 s, and then every 4 s. Only one of a half-finished build is left out. In milliseconds, each has the worse of the two seconds around each release.

| Build | The median second | At the releases |
| --- | --- | --- |
| Before | 79 | 490, 163 |
| Without the warm-up | 40 | 125, 101 |
| With it | 43 | 181, 49 |
| With it, and every upgrade on a worker | 47 | 43, 43 |
| Without it, every 4 s, twice | 35 and 25 | 99, 135, 106, 127, 207 and 158, 183, 186, 126, 129 |
| With it, every 4 s, twice | 47 and 137 | 68, 28, 73, 206, 48 and 37, 45, 256, 356, 367 |

The 206 came while reads of the disk took 30 ms. The last three came as the machine's load rose to 260, and the seconds between them were as bad.

## Retiring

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

## What is left

- Twice the usual p99 is not shown, and needs a quiet machine.
- Upgrades that still go the long way share an edge's 32 turns with the cheap ones that need a worker.
- A create takes 7 ms of CPU on all nodes. It is three commits on three members each, and 42% of it is system calls. No part stands out.
- A fork waits for the lake to take its rows, which is up to 0.2 s for shipping and then a round of 0.6 s. Only a second source for those rows would avoid that.
