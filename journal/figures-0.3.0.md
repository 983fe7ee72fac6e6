# The runs behind 0.3.0's figures

[The baseline](baseline.md) has the runs on the 32-core machine, and [threads](threads.md) those across machines.
Unless they say otherwise, these are from 8-core virtual machines (AMD EPYC family 26) on busy hosts, with one region and its generator on one
machine. No answer was wrong in any.

## Against 0.2.0

`6aaa83d` against `7ad23db`, alternately, for 10 to 14 s, with 3,000 to 6,000 databases. The new build still had the
overload gate that [was taken out](overload.md).

| Traffic | Build | Writes a core-second | Write p50, ms | Write p99, ms |
| --- | --- | --- | --- | --- |
| Plain, 2,500 a second | 0.2.0 | 1,149, 1,194, 1,169 | 4.3, 4.3, 4.3 | 7.0, 6.7, 6.6 |
| | New | 1,440, 1,294, 1,612 | 4.2, 4.2, 4.1 | 8.7, 7.9, 6.7 |
| Plain, 4,300, on a slower host | 0.2.0 | 1,481, 1,538, 1,500 | 5.3, 5.3, 5.9 | 46, 97, 291 |
| | New | 1,422, 1,184, 1,087 | 4.9, 6.1, 6.4 | 19, 81, 57 |
| ORM, 1,500 | 0.2.0 | 818, 753, 823 | 4.3, 4.4, 4.3 | 6.8, 7.0, 6.6 |
| | New | 833, 796, 807 | 4.3, 4.4, 4.3 | 7.1, 10.4, 8.8 |
| One database, 5,000 writes and no reads | 0.2.0 | 2,881 | 2.3 | 3.7 |
| | New | 2,819 | 2.3 | 11.9 |

At 4,300 one thread is nearly full on that host. The new build wakes a second, which shortens the tail and costs up to
a quarter of the figure. In two of those three pairs its median was also worse.

## The default size, on a quiet 32-core machine

`tidewater bench --rate 13000 --seconds 40`, once each, at `4fc9c87`: [the manual](../docs/performance.md#throughput-on-one-machine)
has the three rows. They replace a longer comparison that a starved host made void. The pauses are mostly gone, but
the figure for each core fell by a fifth: nine edges used 11.6 cores, where 0.2.0's used 9.0 and queued. So the second
thread's overhead, about 0.3 of a core, is paid in full at just the rate where one thread stops being enough. We had
expected a cheaper request to cover that, and it doesn't. Forty seconds may also have missed a checkpoint. The next
things to try are less work for each turn, and the search with `--edge-threads 1` beside the default.

## Failures

At 2,500 writes a second over 9,000 databases, twice each, at `634d1b0`. The p99 before each event was 5.4 to 8.5 ms.

| Scenario | Figures |
| --- | --- |
| `kill` | Writes paused for 186 and 178 ms. The others' worst second had a p99 of 99 and 103 ms. 448 and 443 requests had an unknown outcome. One survivor took all 3,000 homes |
| `return` | Ready after 1.6 and 1.8 s. The worst second's p99 was 23 ms both times, and the others' 21 |
| `restart` | No request failed, in 14 s. The worst second's p99 was 18 and 26 ms |
| `slow` | Handed over after 2.3 s and unready after 2.4 s, both times, with no flap. Until then the others' worst second was 1.6 and 2.0 s, since a third of their requests entered by the slow edge |
| `hot-workspace`, once, at `6aaa83d` | Offered ten times its 24,000 requests a second, it was served 18,200. The others' p99 went from 6.0 to 17.5 ms |

## Support and recovery

Once each, at `6aaa83d`.

| Command | Figures |
| --- | --- |
| `--example lost_region … 20000` | 37.8 s, or 31,800 databases a minute |
| `bench --restore 200000` | A preview in 4.2 s. The whole restore in 7.8 s, with a writer waiting 2.9 s. With `--only-deleted`, 8.8 and 3.3 s |
| `bench --past 500`, the slowest of 10 or 20 | A row by key 0.12 s, a first page 0.44 s, a row by text key 1.2 s, indexed filters 0.95 and 1.24 s. One whole scan took 17 s |

## Other requests

[The manual's table](../docs/performance.md#other-requests) is one run at `6aaa83d`. Every figure in it, PostgreSQL's too,
is about twice that of [0.2.0's run](figures-0.2.0.md#other-requests), because the host was slower. A result of 10,000 rows
costs 2.1 times PostgreSQL's CPU and a transaction of 100 statements 1.6 times, against 1.9 and 1.6 before. Nothing was
done for either.
