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

**The databases that stay miss their target by far**: their p99 should at most double. A profile of
a target edge in the third run shows its one serving thread 57% busy, and half of that in copying
memory and in the kernel clearing fresh pages for parcels. That thread also seems to be what limits
the rate. Requests queue behind each burst of parcels.

Smaller parcels, a lower throttle and two allocator settings were each tried once, at a load of 67
to 94, where the p99 before the evacuation itself ranged from 2 to 387 ms. Those runs show nothing
about the settings, so none was adopted. The three with the worst p99 beforehand moved only 4,200 to
5,000 homes a minute, and in two of them 1 and 133 requests failed. The next steps are to repeat
them on a quiet machine, and to take the copying of parcels off the serving thread.
