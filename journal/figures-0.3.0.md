# The runs behind 0.3.0's figures

[The baseline](baseline.md) has the runs on the 32-core machine, and [threads](threads.md) those across machines.
The first section is of the finished code, and the others are of earlier builds. Unless they say otherwise, those are from 8-core
virtual machines (AMD EPYC family 26) on busy hosts, with one region and its generator on one machine. No answer was wrong in any.

## The finished code

Each command ran once, alone, at `db7bf7e`, on a 32-core AMD EPYC virtual machine (family 25). The host took at most 1.3% as much time
as the cores ran. The scenarios had `--regions 1 --databases 9000 --no-lake-audit`, and their figures don't compare with the earlier ones
below, since the generator now has more connections and counts only answered requests in a p99.

| Command | Figures |
| --- | --- |
| `--scenario kill --rate 12000 --seconds 16` | The p99 before was 6.9 ms. Writes paused for 228 ms, the edge was replaced after 326 ms, and the longest write took 980 ms. 3,259 requests failed, each within 141 ms. The worst second's p99 was 1,163 ms, and the others' 251. Each survivor ended with 4,500 homes |
| `--scenario return --rate 12000 --seconds 20` | With two edges the p99 was 59 ms. Ready after 1.47 s and leading after 1.64 s. Nothing failed. Writes paused for 23 ms, and the longest took 584 ms. The worst second's p99 was 416 ms, and the others' 50 |
| `--scenario hot-workspace --rate 12000 --seconds 8` | Offered 286,210 requests a second, it was served 29,142, with a p99 of 92 ms. The others' p99 went from 5.9 to 7.2 ms, and all were served |
| `--scenario overload --edge-threads 2 --rate 15000 --seconds 8` | The first stretch served 92,563 requests a second with a p99 of 42 ms, and the doubled one 104,354. The 6,944 light workspaces were all served, with a median of 23 ms and a p99 of 223. The 1,043 middling ones had a p99 of 424 ms and 15,895 requests unserved. 832,332 requests of the 1,013 heavy ones were dropped |
| `--databases 15000 --rows 20 --rate 3000 --seconds 5 --evacuate --no-lake-audit` | 5,000 homes of 325 KB moved in 14.5 s, or 20,758 a minute. A moving database waited 302 ms at most. The others' p99 went from 4.6 to 21 ms. Nothing failed |
| `--regions 1 --databases 9000 --seconds 15 --edge-threads 1 --rate 6000` | 6,001 writes a second and 2,468 for each core-second. Acks 4.1 and 7.2 ms, reads 2.4 and 4.7, and 9.2 in the worst second |
| The same with `--edge-threads 4 --rate 19200` | 19,171 and 2,000. Acks 4.8 and 8.9 ms, reads 3.1 and 6.1, and 9.8 in the worst second |
| `--restore 200000` | A preview in 3.1 s. The whole restore in 4.8 s, with a writer waiting 1.38 s and the largest edge going from 804 to 1,426 MiB. With `--only-deleted`, 5.1 and 1.23 s, and from 1,088 to 1,660 MiB |
| `--past 500 --seed 1 --questions 10`, median and slowest | By key 0.09 and 0.11 s, a first page 0.16 and 0.17, by text key 0.29 and 0.31, an index's neighbours 0.26 and 0.27, scattered rows 0.40 and 0.45. One whole scan took 13.2 s |
| `tpc.py … tpch 1`, on 8 cores and in memory | 2.41 s and 13.15 s of CPU, against DuckDB's 1.66 and 8.56. All 22 answers were right |

Four threads kept the limits at 3.2 times one thread's rate, with 81% as much for each core, where we wanted 85%. But both rates
were chosen and not searched for, so that 3.2 is no measure of how the highest rate scales.

`--paths result-100,result-10000,transaction-100 --against postgres` gave these medians in ms and CPU in µs.

| Path | HTTP | WebSocket | HTTPS | WebSocket with TLS | PostgreSQL 18.6 |
| --- | --- | --- | --- | --- | --- |
| `result-100` | 0.71, 326 | 0.73, 332 | 0.88, 389 | 0.83, 365 | 0.31, 266 |
| `result-10000` | 22.1, 17,850 | 22.3, 17,150 | 26.1, 20,400 | 26.4, 20,900 | 14.7, 16,650 |
| `transaction-100` | 52.3, 15,225 | 53.3, 15,700 | 63.4, 17,375 | 57.1, 17,200 | 22.2, 13,650 |

Over HTTP the last two cost 1.07 and 1.12 times PostgreSQL's CPU, and the target was 1. On a busy machine they were
[1.5 times or more](other-paths.md). PostgreSQL's own figures are higher here than before, so one run doesn't show that the gap has closed.

There was no time for `--traffic orm`, for alternating with 0.2.0, or for `--restore 1000000` and `--past 5000`.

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

`tidewater bench --rate 13000 --seconds 40`, once each, at `4fc9c87`, before [beats](beats.md). Only the first kept the limits.

| System | Write p50, p99, ms | Read p50, p99, ms | Worst second's p99, ms | Writes a core-second |
| --- | --- | --- | --- | --- |
| `4fc9c87` | 4.9, 9.8 | 2.5, 5.7 | 29 | 1,095 |
| 0.2.0 | 6.1, 202 | 3.3, 198 | 344 | 1,394 |
| PostgreSQL 18.6 | 26, 438 | 23, 434 | 490 | 926 |

They replace a longer comparison that a starved host made void. The pauses are mostly gone, but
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

[The manual's second table](figures-before-0.5.0.md#other-requests) is one run at `6aaa83d`. Every figure in it, PostgreSQL's too,
is about twice that of [0.2.0's run](figures-0.2.0.md#other-requests), because the host was slower. A result of 10,000 rows
costs 2.1 times PostgreSQL's CPU and a transaction of 100 statements 1.6 times, against 1.9 and 1.6 before. Nothing was
done for either.

The same run had these rows, in the manual's columns and units.

| Operation | HTTP | WebSocket | HTTPS with a token | PostgreSQL |
| --- | --- | --- | --- | --- |
| Read 100 rows | 0.86, 355 | 0.93, 375 | 1.2, 485 | 0.25, 205 |
| Read 10,000 rows | 36, 30,400 | 34, 26,900 | 45, 38,900 | 19, 14,300 |
| An interactive transaction of 100 statements | 46, 14,400 | 40, 12,200 | 53, 16,600 | 13, 9,230 |
