# Records that are shipped again

## The problem

[At the peak](where-the-time-goes.md#the-lake-stopped) the lake stopped, and restarts didn't bring it back. An edge that misses a receipt goes back, and ships again. If the lake has later records of a
database by then, the watermark doesn't show that this is the very record that it holds. So it looked the record up in the shard's log.

Each shipment did that by itself. It read `head`, and then every file of the period in each of its shards. The cache lets readers share a load only for half a second, so on a slow store each fetched its own copy.
A look-up that failed lost the whole receipt, with the new records in it. The edge then went back again, and caused more. Decoding ran on the threads that answer calls.

## Options

| Option | Verdict |
| --- | --- |
| Eight look-ups at once | The first mend. It spares the store, but the work still grows with groups times shards, and is now done in a queue |
| Trust the LSN if the group's lineage shows no rift | Not built. The simulation catches it as the planted bug `trust-the-lsn` |
| Send the watermark's link to the edge, and let it compare | Not built. That record may be anywhere in the edge's spool |
| Keep an index of each file's links in the cache | Not built. A week-long run would take hundreds of megabytes |
| **Remember each shard's last 200 rounds** | A round already had its sorted list, so keeping it costs no work for each record. It takes at most 64 MB a node |
| **One task reads each shard's log once for all who wait** | For after a restart. The more that wait, the less each costs. It decodes on threads of its own, and its reads pass those of queries |

## Numbers

`tests/cases/measure_reshipping.py` has 60 groups, 64 shards, two lake nodes with small caches, 8,000 writes a second, and a store that takes 600 ms. The lake nodes are paused for 15 s. The second
time, they are also killed just after their next commit. The times are until the lag is under 15 s. Each is one run, on a machine with a load of 50 to 100 on 32 cores, so trust the counts.

| Build | After | Caught up in | Lake's CPU | Records doubted | Gets |
| --- | --- | --- | --- | --- | --- |
| 0.4.1, optimised | A pause | 22.5 s | 8 s | 2,174 | 1,498 |
| Eight at once, test build | | 48.6 s | 17 s | 1,249 | 1,734 |
| Now, test build | | 22.1 s | 7 s | 0 | 665 |
| 0.4.1, optimised | A restart | 57.0 s | 51 s | 46,240 | 20,252 |
| Eight at once, test build | | **Not in 90 s** | 40 s | 5,681 | 6,089 |
| Now, test build | | 36.3 s | 14 s | 2,777 | 2,034 |

Memory alone explains the rows after a pause, and sharing alone those after a restart. With a store of S3's speed 0.4.1 recovered in 9 s, so this size needs a slow store to show anything. It has not been tried at the peak's size.
In `tests/lake/reshipped.rs`, 300 groups ship again at once. That takes no read of a file on a running node, and at most one of each file after a restart.

We had guessed that the bound of eight was the cure. By these runs it made recovery slower than no bound did.

## A store that fills

At [a tenth of the peak](set-aside/peak.md#a-tenth) the lake didn't resume once its store had room again. `tests/cases/measure_full_store.py` fills the store for 90 s under the real app's
2,000 writes a second, in 24 groups. The lag reached 86 s, and was under 15 s again 4.7 s after the store had room. No record was doubted, and the audits of the homes and the lake found nothing wrong.
That is one run. We didn't run an earlier build beside it, so it doesn't show that look-ups caused that hang.

## Starting

A lake node probed its stores one after another, and 29 took 50 s. It now probes 16 at a time. That has not been timed.
