# What the fixes cost

## Against 0.3.0

`tidewater bench --databases 30000 --rate 8000 --seconds 30 --seed 1`, with release builds of `646f7a6` and `af91fb1` on a 32-core EPYC.
The two ran alternately, three times each. No answer was wrong.

| Runs in order | 0.3.0 | With the fixes |
| --- | --- | --- |
| Loading, s | 12.6, 10.3, 10.6 | 13.0, 12.8, 13.1 |
| Writes for each core-second | 1,184, 1,459, 1,467 | 1,341, 1,347, 1,413 |
| Write p99, ms | 25.3, 6.0, 6.1 | 6.6, 6.4, 6.0 |
| Read p99, ms | 17.9, 4.0, 4.0 | 4.4, 4.3, 4.1 |
| The worst second's p99, ms | 49.9, 18.3, 9.8 | 9.4, 33.8, 7.6 |

The first run of 0.3.0 waited 145 s for its host's CPU. The rate was fixed, so peak throughput was not measured, nor was any single fix.

The same again, with `b210a01`. No answer was wrong, and the first run of 0.3.0 waited 55 s for its host's CPU.

| Runs in order | 0.3.0 | With the fixes |
| --- | --- | --- |
| Loading, s | 13.5, 10.3, 9.7 | 11.8, 11.8, 11.7 |
| Writes for each core-second | 1,365, 1,476, 1,606 | 1,393, 1,515, 1,447 |
| Write p99, ms | 7.1, 6.3, 6.1 | 6.3, 5.8, 6.0 |
| Read p99, ms | 4.5, 4.1, 4.0 | 4.2, 4.0, 4.1 |
| The worst second's p99, ms | 21.4, 11.6, 20.2 | 12.4, 11.8, 7.5 |

## Against 0.4.0

`tidewater bench --seed 7 --rate 2000 --seconds 40` runs the real app, whose rows take over four times the caches. Release builds of `435b3cf9` and `1307b89f` ran it
alternately on a 32-core EPYC. No answer was wrong, and neither build kept the limit of 10 ms in any run.

| Runs in order | 0.4.0 | With the fixes |
| --- | --- | --- |
| Loading, s | 25.0, 24.5, 25.5 | 22.7, 28.3, 26.1 |
| Writes for each core-second | 422, 325, 398 | 413, 364, 410 |
| Write p99, ms | 11.7, 16.8, 13.8 | 12.7, 15.6, 15.9 |
| Read p99, ms | 9.7, 13.2, 11.5 | 10.5, 13.2, 12.5 |
| The worst second's p99, ms | 15.6, 34.0, 27.4 | 32.8, 37.1, 108.5 |

The cost in CPU is within the spread of the runs. The worst second was worse in each pair, for a cause that wasn't sought.

The same again with `76e1aed4`, which has the code of 0.4.1. No answer was wrong, and neither build kept the limit.

| Runs in order | 0.4.0 | 0.4.1 |
| --- | --- | --- |
| Loading, s | 24.8, 24.7, 24.4 | 24.2, 25.4, 23.5 |
| Writes for each core-second | 421, 423, 423 | 435, 422, 411 |
| Write p99, ms | 12.0, 12.4, 12.2 | 11.1, 12.3, 14.5 |
| Read p99, ms | 9.9, 10.2, 10.0 | 9.0, 10.0, 11.0 |
| The worst second's p99, ms | 17.9, 31.9, 17.0 | 13.3, 19.3, 69.1 |

No cost shows beyond the spread of the runs. The worst second was better in two pairs, and four times as bad in the third.

## Against 0.4.1, before the edge's shell was rebuilt

`tidewater bench --seed 7 --rate 2000 --seconds 60` ran on release builds, alternately, on a 32-core virtual machine whose host has other tenants. No answer was wrong, and
no run kept the limit. The first comparison ran 0.4.1 first in each pair, while the host grew busier, and looked like a far worse tail. So the second swapped the order.

| Runs in order | 0.4.1, first | `9c48bbc1` | `dbe5e072`, first | 0.4.1 |
| --- | --- | --- | --- | --- |
| Writes for each core-second | 420, 421, 427 | 415, 420, 371 | 389, 345, 406 | 418, 413, 381 |
| Write p99, ms | 11.7, 12.6, 13.3 | 12.4, 59.1, 74.8 | 14.0, 15.6, 12.7 | 12.2, 12.4, 14.5 |
| Read p99, ms | 9.7, 10.2, 10.3 | 10.2, 31.6, 68.6 | 12.0, 13.0, 10.7 | 10.0, 10.2, 12.2 |
| Seconds that the machine's CPUs waited for the host | 0.9, 8.8, 19.6 | 1.5, 12.0, 42.2 | 2.0, 11.8, 0.7 | 4.4, 0.6, 1.3 |

The long tails didn't come back. The newer build was worse in five pairs of six, but in all six the worse run was the one that waited longer for the host. So a cost of a few
percent is possible, and is not shown.

In the second comparison PostgreSQL 18.6, with 64 connections on the same 12 cores, did 350 and 375 writes a core-second at 2,000 writes a second, with write p99s of 15.2 and 13.5 ms
over 30 s. In single runs of 16 s it did 434 at 3,000 (17.9 ms), and 462 at 4,000 (39.4 ms). No rate that was tried kept 10 ms.
