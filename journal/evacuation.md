# Evacuating a region

## The problem

The target is 20,000 homes a minute, or one every 3 ms, when a single move takes 1.1 to 1.5 s with
60 to 200 ms between regions. And the region may be destroyed the moment that the call returns.

## What "done" has to mean

Copying the data is the obvious part. Each of these would also break if the region vanished:

| What still depends on it | What is done |
| --- | --- |
| The catalog's hints. A stale one leads to a group that says where the database went, unless that group is dead | A move is written down before it starts, and struck out with the update of its hint. A group is retired only when no hint and no such note names it |
| Other nodes' cached routes | A route whose group is out of sight is looked up again |
| Reads across databases, which wait for every group to pass their time | The groups are retired, and the lake has heard so |
| Members of the catalog's group, and of spanning regions' | Placement stops counting the region's nodes |

Writing a move down costs a second catalog transaction for each batch. The cheaper plan, to repair
hints at the end by asking the source, misses a database that came in from a third region whose
mover died before updating the hint: nothing in the catalog then mentions this region.

## Reopening

A group's state only goes from open to closed to retired, and a reopened region gets new groups. If
groups could reopen, a former driver's late "close" could shut one again. The cost is that calling
off an evacuation half way still moves the remaining databases, within their region.

## Batches

Each source group runs three batches at once, of up to 250 databases or 64 MB. The first version cut
batches by size alone and gave each to the emptiest target. With 60 databases, all three sources
picked the same group, as each saw the same empty cluster. Now a page is cut so that every target
gets a share, and ties are broken at random.

## Figures

Release build, three regions of three edges, 60 to 200 ms, data on tmpfs (so fsync was free), on a
32-core machine that other work kept at a load of 45 to 60. The second and third rows are from
`tidewater bench --databases 15000 --rate 1000 --seconds 10 --evacuate`, and the same with 9,000.

| Databases moved | Traffic | Homes a minute | MB/s | Longest wait, p99 | Others' p99, before and during |
| --- | --- | --- | --- | --- | --- |
| 33,337 empty | None | 101,000 | 16 | | |
| 5,000 of mean 333 KB | 1,000 writes and 6,000 reads a second | 27,233 | 151 | 383 ms | 10.8 ms, 134 ms |
| 3,000 of mean 368 KB | The same | 19,043 | 117 | 491 ms | 1.4 ms, 155 ms |

No request failed in those runs, and lag stayed under 4 s. The times include choosing targets,
moving the catalog's member and retiring groups, which weighs most on the short runs.

**The databases that stay missed their target by far**: their p99 should at most double. A profile of
a target edge in the third run shows its one serving thread 57% busy, and half of that in copying
memory and in the kernel clearing fresh pages for parcels. That thread also seems to be what limits
the rate. Requests queue behind each burst of parcels.

Smaller parcels, a lower throttle and two allocator settings were each tried once, at a load of 67
to 94, where the p99 before the evacuation itself ranged from 2 to 387 ms. Those runs show nothing
about the settings, so none was adopted. The three with the worst p99 beforehand moved only 4,200 to
5,000 homes a minute, and in two of them 1 and 133 requests failed.

## Sparing the databases that stay

On a target's serving thread, 40% of the samples were the kernel clearing new pages, and 13% were
copying. So the six copies of each byte mattered less than the two that were *kept*: the log's entry,
and the pages decoded from it. Both stay until a checkpoint, so both land in memory that is new to the
process. In a virtual machine that gives free pages back to its host, turns took 15 to 35 ms.

| Option | Outcome |
| --- | --- |
| Compress | Pages already travel as LZ4, and the benchmark's bytes are random |
| Stream pages into each member's files, and log only their checksums | Not built. It would also keep them out of the neighbours' syncs. But a member could then have the whole log and lack pages, so "caught up" would no longer mean a third copy |
| **Keep the pages as a slice of their entry** | Halves what is kept |
| Buffers of 256 KB that another thread has touched, under mimalloc | No gain. The thread hardly faulted, and the serving thread still did. We think that it was handed the warm memory that the other had just freed |
| The same under jemalloc | The serving thread still took a quarter of the process's faults |
| **Slabs of 2 MB, cut to each entry's size** | 7% of the faults, and 82% on the thread that touches them |
| **A thread for the copies' sockets** | Takes one crossing in three, and its TLS, off the serving thread. Not measured apart |

`tidewater bench --databases 9000 --rows 20 --rate 500 --seconds 5 --threads 3 --evacuate`, and the
same with 12,000, which move 3,000 and 4,000 homes of mean 359 and 335 KB. Both builds have jemalloc.
They ran alternately in memory-backed storage, on 22 cores that other work kept at a load of 30 to 92.
These are all ten pairs, in order. No request failed and no answer was wrong.

| Homes | Others' p99 in ms, usual and during: old | New | Homes a minute: old | New |
| --- | --- | --- | --- | --- |
| 3,000 | 2.7, 56 | 2.9, 215 | 17,476 | 17,607 |
| 3,000 | 3.3, 71 | 4.2, 13 | 17,688 | 20,429 |
| 4,000 | 4.8, 156 | 3.8, 201 | 22,543 | 20,459 |
| 4,000 | 2.6, 50 | 3.2, 142 | 22,257 | 20,409 |
| 3,000 | 1.0, 52 | 2.1, 6.3 | 19,897 | 19,634 |
| 3,000 | 3.8, 37 | 1.6, 4.6 | 19,164 | 20,782 |
| 3,000 | 1.6, 16 | 3.2, 9.3 | 19,640 | 20,143 |
| 4,000 | 3.7, 180 | 3.7, 33 | 18,994 | 21,749 |
| 4,000 | 4.1, 42 | 5.3, 25 | 20,874 | 22,688 |
| 4,000 | 2.9, 9.7 | 6.1, 15 | 21,421 | 23,210 |

The median fell from 51 to 20 ms, and the serving threads' CPU by about a fifth, with the usual traffic
included. **The target of twice the usual is still missed**: the best runs are 2.4 to 3 times. The new
build also lost four pairs, and has the two worst runs. In most runs the serving threads waited for a
core for longer than they ran, so this machine can't say whether that is chance. One more run of it,
under a profiler, gave 185 ms, and an earlier form of it had 16 requests fail at a load of 91. What
remains in the logs of a bad run is the shared log's own writes, of up to 80 ms, which only the
option that wasn't built would remove.

## Sending parcels again

The rate on one machine hardly changed. The throttles allow about 37,000 homes of this size a minute,
and these runs are too short to near that, as each includes some seconds of catalog work.

Across machines only a third of the throttles was reached, and reading the link found a way to waste
the rest. A target whose checkpoint is behind answers "busy", and the source then sent *every* such
parcel again each 100 ms, outside the throttle: up to 200 MB a second for each link. A second of
silence did the same, which is how a full network looks. Now one parcel asks for them all, and the
others follow under the throttle once it is taken. Whether that was the limit is a guess until the
run across machines is repeated.

It was repeated at `fbe5594`, on nine 4-core edges with TLS: the same 20,000 homes left at **30,457 a minute** and
155 MB/s, where it had been 12,107 and 62. Much else had changed too, so that supports the guess and doesn't prove it.
The others' p99 went from 3.8 to 83 ms. Three runs on one quiet 8-core machine with a real disk, of 4,000 homes each,
gave 21,738 to 22,014 a minute, and took the others' p99 from about 1 ms to 18, 24 and 29.

## With packs, and two groups for each edge

A node's groups now share its 64 MiB a second, so that two groups don't send twice as much. That allows three edges about
33,000 homes a minute of the size below.

`tidewater bench --databases 9000 --rows 5 --rate 500 --seconds 4 --threads 2 --evacuate` moves 3,000 homes of mean 359 KB. These
runs had their data in memory, on a 32-core machine that other work kept at a load of 55 to 69. No request failed.

| Homes a minute | Others' p99 in ms, usual and during | Longest wait, p99 |
| --- | --- | --- |
| 14,744, under a profiler | 2.3, 6.1 | 256 ms |
| 19,098 | 2.2, 22 | 254 ms |
| 18,655 | 2.5, 10.5 | 263 ms |

**Both targets are still missed here.** The throttles alone would take 5.4 s of the 9.4 to 12.2, so the runs are too short to show the
rate. In the first, each target's serving thread ran for 19 to 36% of the time, and waited for a core for 16 to 25%. Of its
samples, 27% were in switching and waking, 11% in copying memory and 4% in checksums. Clearing new pages, once 40%, was 1.5%.
So no large cost is left on that thread, and this machine can't show what a quiet one would give. Nothing else was changed.

## As fast as makes no queue

64 MiB/s for an edge is 1,200 homes of 10 MB a minute for a region of three, whatever its disks and links allow. A higher fixed rate would swamp a
small target. So that is now the least rate, and a group sends more for as long as its parcels are answered within 10 ms of their link's
quickest. An answer follows the target's commit, so it has waited in every queue that the target's own writes do.

| Control, in a model of a bottleneck 200 ms away | Share of the bottleneck used | Mean and longest wait, ms |
| --- | --- | --- |
| A rate that doubles in a third of a second | 72% | 41, 145 |
| One that is four times as slow | 70% | 14, 67 |
| **A window that changes by a quarter in a round trip** | 95% | 16, 48 |

A rate goes on filling the queue for a whole round trip after it has overshot, and a window doesn't. Targets now take turns, where the one with the
lowest id took all it could. Twelve batches are under way for each group, since three of 64 MB allowed about 130 MB/s. The databases that get 95% of
a group's requests go first, in the order of their ids. By load, the very busiest would all share one batch, and so one target.

These are from a machine with two to three times as much work as cores, where waits are long whatever a move does.

| | Before | After |
| --- | --- | --- |
| Moving one database of 450 MB over 100 ms, with no TLS, in turns | 7.4 s, 7.4 s | 6.7 s, 4.3 s |
| A lone writer's p99 at the target meanwhile, which was 8 to 9 ms before | 16, 12 | 20, 14 |
| `bench --traffic app --databases 240 --rows 100 --regions 2 --rate 300 --seconds 8 --evacuate 3000`: 120 homes of 3.7 MB | 16.5 s | 12.3 s |
| The others' p99 before and during | 9, 18 | 8, 22 |

That evacuation copies for under 3 s, at 169 MB/s, which is too short for the window to grow. The rest is round trips to the catalog.
**5,000 homes of 10 MB a minute is not shown**: it needs machines with their own disks.
