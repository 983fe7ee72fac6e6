# A benchmark of a real app

## Problem

Every figure came from three tables of 100 rows, over plain HTTP, with all pages in memory. Scripts with 100 tables had shown
that releases, creates and cold pages cost far more, but no command measured that, and nothing compared it with PostgreSQL.

## Choices

| Question | Choice | Why not the other way |
| --- | --- | --- |
| How answers are checked | As before: a row is a function of its place and revision. Tables differ in their keys, parents and further columns | Keeping 2.4 million rows in the generator costs memory and time that the servers should have |
| Columns that live versions added | Traffic reads them and never sets them | A check would have to know each row's last writer. So the benchmark doesn't exercise an older client's update beside a hidden value |
| History's audit | Exact counts and sums. In a table that gained a default during the run, each revision may come again at an upgrade, but no record may show a row twice | Dropping defaults from the releases would leave out the commonest and dearest kind |
| Which rows are asked for | Half of the requests go to a table's newest eighth | Uniform traffic over four times the cache measures only the disk |
| Data larger than memory | Small page caches, and every data file dropped from the kernel's cache each second | A control group needs root, and real data of that size needs a terabyte |
| S3's delays | A relay with the store's own certificate, which delays each request by its method | A setting in the product wouldn't work with `--program` and an older build |
| PostgreSQL's keys | Its own `uuid`, with indexes built concurrently | Text keys and blocking builds would be unfair to it |
| Pinning | `taskset` | The `thread` feature of `rustix` would rebuild all that uses `tempfile`, DataFusion included, for one call |

Databases are made at version 78, so their pages haven't aged through the earlier releases.

## The first figures

One 32-core AMD EPYC machine that ran nothing else, with release builds, 12 cores for the servers, and
`tidewater bench --seed 1 --rate 1000 --seconds 60`. The two commits ran in turn under one generator. PostgreSQL 18.6 had 64
connections, and no other number was tried. No answer was wrong.

| System | Writes a core-second | Write median and p99, ms | Read median and p99, ms | The median second's p99, ms | From disk, MB/s | Refused |
| --- | --- | --- | --- | --- | --- | --- |
| `c12332ff` | 149 | 7.4, 2,441 | 4.0, 2,343 | 29 | 796 | 0 |
| | 143 | 7.7, 3,703 | 4.2, 3,588 | 31 | 796 | 25 |
| | 146 | 7.8, 3,408 | 4.2, 3,310 | 32 | 791 | 0 |
| `fe6cc771` | 143 | 7.8, 3,047 | 4.3, 2,982 | 37 | 800 | 101 |
| | 127 | 10.7, 3,424 | 5.5, 3,244 | 46 | 800 | 0 |
| | 125 | 15.1, 3,818 | 7.0, 3,359 | 126 | 795 | 0 |
| PostgreSQL | 345 | 2.4, 6.9 | 0.5, 1.7 | | 113 | 0 |
| | 329 | 2.5, 7.6 | 0.6, 1.8 | | 114 | 0 |
| | 321 | 2.7, 8.6 | 0.6, 2.0 | | 114 | 0 |

No run of Tidewater's counts. It does 0.4 times PostgreSQL's writes for each core, where the plain traffic gave 2.2 times. Neither
system's highest rate was searched for.

- Edges take 98% of the CPU, about 1 ms for each request.
- They read 114 KB from disk for each request, where PostgreSQL reads 16. The figure hardly varies between runs. Whether that is the
  disk's limit, and how much of it is the kernel's read-ahead or the checkpoints, was not looked into.
- The worst second's p99 is 5 to 7 s. Releases are the likely cause, but the seconds weren't printed.
- Shipping a release takes 1.2 to 3.2 s, and 44 to 99 ms in PostgreSQL.
- The edges' files take 13.7 GB, for 1.2 GB of rows on each of three.

## What the fixes between those commits cost

On the app, the median run does 13% fewer writes for each core. One of its releases adds a default, so the 2,400 idle
workspaces are now upgraded too. That is the likely cause, and it was not isolated.

On `--traffic plain --databases 30000 --rate 8000 --seconds 30`, in the same turns, the new encoding, the lease and the
cluster's time together cost nothing that shows:

| | `c12332ff` | `fe6cc771` |
| --- | --- | --- |
| Writes a core-second | 1,311, 1,327, 1,411 | 1,341, 1,245, 1,340 |
| Write p99, ms | 6.5, 6.3, 5.9 | 6.0, 6.7, 6.1 |
| Read p99, ms | 4.3, 4.2, 4.0 | 4.1, 4.4, 4.2 |
| Loading, s | 13.8, 12.0, 12.5 | 12.3, 13.0, 12.4 |

## After the first speed work

`63da5c81` has the new page cache, shortcuts for upgrades, versions as changes, cheap keys, HTTP/2 and the beat that grows with load. It ran in
turn with `c12332ff` on a quiet machine of the same kind, as plain release builds with no profile guidance. `c12332ff` had stock clients.
The generator now gives each of the app's edges three threads. No answer was wrong, and no run of the app counts, PostgreSQL's at 3,000 included.

| System and rate | Writes a core-second | Write p99, ms | Read p99, ms | The worst second's p99, ms | From disk, MB/s |
| --- | --- | --- | --- | --- | --- |
| `c12332ff`, 1,000 | 145, 143, 145 | 2,916, 3,015, 3,670 | 2,834, 2,605, 3,392 | 5,866, 6,193, 7,045 | 788 |
| `63da5c81`, 1,000 | 227, 212, 203 | 12, 46, 43 | 11, 33, 23 | 194, 520, 346 | 75 |
| `63da5c81`, 3,000 | 336, 338, 327 | 432, 463, 365 | 270, 354, 277 | 1,401, 1,057, 1,286 | 185 |
| PostgreSQL, 3,000 | 453, 406, 430 | 15, 23, 20 | 5, 10, 8 | 29, 41, 52 | 390 |
| `c12332ff`, plain at 8,000 | 1,420, 1,304, 1,376 | 6.1, 6.6, 6.3 | 4.1, 4.4, 4.2 | 8, 11, 8 | |
| `63da5c81`, plain at 8,000 | 1,107, 1,111, 1,153 | 6.3, 7.4, 6.3 | 4.3, 4.9, 4.2 | 30, 9, 7 | |

- The edges take 4.5 cores at 7,000 requests a second, and 8.8 at 21,000. That is about 2.4 cores and 300 µs a request, where four times PostgreSQL needs 80 µs in all.
- The front door alone costs 15 to 19 µs, and SQL was 3% of the first profile. In a later one, on a busy machine, system calls were 40% and fetching pages 11%.
  So the suspects are the hand-off of cold requests to workers, waking threads, and small packets between peers. No profile was made on a quiet machine.
- Plain traffic lost 19%, with the same medians. The suspects are the new planner of beats and threads, and pages that are cached without their zeros. Neither was isolated.

## After the second

`d4717607` [waits for pages without threads](waiting-for-pages.md), keeps all statements prepared, and has [cheaper releases](releases-under-load.md).
It ran in turn with `a99f7dc2` and PostgreSQL 18.6 on one quiet machine, as plain release builds, with `--seed 7 --rate 2000 --seconds 90`.
No answer was wrong, and no run of the app counts, PostgreSQL's included.

| System | Writes a core-second | Write p99, ms | Read p99, ms | Write p99 in each release's second, ms |
| --- | --- | --- | --- | --- |
| `a99f7dc2` | 316, 332, 321 | 49, 36, 38 | 27, 25, 29 | 569 and 160; 622 and 159; 626 and 135 |
| `d4717607` | 419, 431, 433 | 12.5, 11.5, 11.5 | 10.4, 9.5, 9.3 | 15 and 19; 22 and 12; 22 and 12 |
| PostgreSQL | 383, 379, 393 | 13.8, 15.7, 12.0 | 2.9, 3.3, 2.5 | |
| `a99f7dc2`, plain at 8,000 | 1,146, 1,134, 1,027 | 6.8, 6.7, 6.9 | 4.5, 4.5, 4.6 | |
| `d4717607`, plain at 8,000 | 1,132, 1,102, 1,136 | 8.6, 6.2, 6.8 | 5.6, 4.2, 4.6 | |

The gain has a price between releases. A usual second's write p99 rose from about 10 to 11 ms, and a read's median from 3.8 to 4.3 ms.
The likely cause is that each miss now waits for the next look. Plain traffic has not got back what it lost.
