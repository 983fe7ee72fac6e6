# One region on real machines

## The questions

On one machine the three edges share a disk that serves 15,000 to 45,000 reads a second, and a fault of one process leaves its cores
and its share of that disk to the others. So that machine can't answer these:

1. How much of the real app do three 8-core edges carry, each with its own disk? That sizes the run of the whole peak.
2. Do the slowest requests stay within their targets there, when an edge is killed, returns, is rebuilt, restarts or loses packets?

The smallest cluster that answers them has the three edges, one 4-core machine for the lake and the store, and one 8-core generator.

## The run

`scripts/hosts.py` with `--cold` ran `d4717607`, in an optimised build with frame pointers, on AMD EPYC family 26. There were 3,000 databases
and no releases. The network added 3 ms to a round trip. Each figure is from one run. No answer was wrong, and the homes had every
acknowledged write afterwards. The lake's totals were not audited.

| Writes a second, for 16 s | Write median and p99, ms | The edges' cores | Writes a core-second |
| --- | --- | --- | --- |
| 1,500, which warmed the caches | 11, 82 | 4.1 | 356 |
| 1,000 | 8, 22 | 3.4 | 279 |
| 2,000 | 12, 40 | 5.2 | 367 |
| 3,000 | 14, 38 | 6.6 | 434 |
| 4,500 | 21, 112 | 8.5 | 503 |
| 6,000, of which 2,413 were served | 770, 19,900 | 6.5 | |

The faults followed each other at 2,700 writes a second, where the p99 was 95 ms before the first.

| Event | The worst second's p99 | Failed requests |
| --- | --- | --- |
| An edge is killed | 4.7 s, and 2.0 s for the other edges' databases | None |
| It returns after 30 s | 0.4 s | None |
| Each edge restarts in turn | 1.2, 0.8 and 8.4 s | None |
| An edge is stopped, emptied and started | 57 s. About 4 GB were copied, and it was ready after 44 s | About 560,000, most of which the generator had no room to send |
| An edge loses 5% of its packets | It said so within 2 s. It was already out of service, so this shows no more | |

## What it showed

- **Every target for the slowest requests is missed,** by far.
- **An overloaded edge takes itself for a slow one.** In both collapses and in the worst restart, an edge logged that it was slower than its peers,
  and handed over its groups. One edge then led everything, while its peers used half a core each, until it gave way too.
- **One edge never used more than 4.4 of its 8 cores,** even then. Whether its disk or its first thread held it back is not known.
- At 3,000 writes a second for three edges, the whole peak would need about 300 such edges.

The first cause [has since been mended](busy-is-not-sick.md). A handover also slowed the new leader's own databases for seconds. Cold pages are the likely reason.
