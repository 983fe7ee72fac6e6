# Committing from many writers

## The problem

Every ingester and compactor has to get its files into one sequence of snapshots, within seconds,
on a store whose only tool is a conditional put that takes some 60 ms.

## Racing against a committer

Both designs are in `crates/lake/examples/commits.rs`, and fold offers with the lake's own code. A
writer stores a file, commits it and rests for half a second. Gets take 15 to 45 ms and puts 30 to
90, and one in a hundred five times that. Time is simulated, for 60 seconds. Racers back off at
random, up to 5 seconds.

| Writers | Design | Files a second | Wait p50 | p99 | Never committed | Requests a file |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | Racing | 11.7 | 170 ms | 2.4 s | 0 | 4.6 |
| 10 | Committer | 13.4 | 235 ms | 524 ms | 0 | 1.2 |
| 100 | Racing | 19.9 | 778 ms | 34 s | 1 | 12.1 |
| 100 | Committer | 137.6 | 208 ms | 500 ms | 0 | 1.0 |
| 500 | Racing | 24.9 | 8.3 s | the whole run | 54 | 28.6 |
| 500 | Committer | 686.8 | 192 ms | 492 ms | 0 | 1.0 |

Racing can't pass one commit for each round trip, however many try, and it is unfair: the last
winner starts with the shortest backoff. It already breaks the 30-second promise at 100 writers.
It wins only the median at 10, by the 150 ms that the committer waits to gather offers.

The whole path, with four lake nodes over sockets, real time, the same latencies without the slow
hundredth, 500 edges shipping 50,000 writes a second to 100,000 databases for 90 seconds and
compaction running (`--example lag`): commit to receipt took 1.2 s at the median, 2.3 s at p99 and
2.6 s at most, on a machine whose load was twice its cores. With packing, three runs had a p99 of 1.6,
2.4 and 1.6 s, and 3.0 s at most.

## One check instead of leases

Nothing elects the committer or fences an ingester. A shard's *mark* is the id of its last fresh
file, and an offer names the mark that it built on. That one comparison does three jobs:

- An ingester that was replaced while paused has an old mark, so its offer is dropped.
- An offer that is committed twice is dropped the second time.
- A writer learns its fate from any later `head`: its own file is the mark, or it must reload.

We had planned an attempt id in `head`, to recognise our own put after a timeout. It turned out to
be unnecessary. After an unknown outcome the committer forgets everything, and writers offer again.

On paper we first let records join a buffer as they arrived, with one watermark for "taken" and one for
"committed". Rolling the first back after a failed write was where the bugs would have lived.
Shipments now wait untouched until a round starts, and a round's watermarks are applied only when
its file is the mark. A failure just drops the round.

## Watermarks are a table

We meant to checkpoint each shard's watermarks, homes and schemas in an object of their own. But a
read of the past needs the same facts *at any moment*. So each record writes a row to a log table,
always under the same key. Its changes are the database's log, its live rows are the watermarks, and
its newest base is the checkpoint. Compaction, retention and reading needed no new code. It costs
3.5 to 4.5 bytes a record.

## Takeover

A node takes over when its offer has waited a second and `head` has then stood still for two. Asking
only whether the committer answers would make two nodes that can't see each other, but can both see
the store, oust each other for ever. Heartbeats are separate from offers, so that a long write under
load doesn't cost a node its shards and make the load worse.

## What a commit costs

`head` lists the fresh files and one manifest id for each shard. Compactors write their own
manifests, so the committer never reads one. With compaction switched off for 6,250 commits of 32
files each (`--example backlog`), CPU stayed between 7.1 and 8.0 ms a commit, including the
encoding of its files, because every 128 fresh files move out to a page.

## The paused node that died

A paused lake node once ended by itself in a test. The suspects were a store
call or the probe timing out across the pause. Neither can do it: a timeout in the probe is tried
again, and one in ingest or commit is an input like any other. A 15-minute run on a release build
paused two lake nodes 137 times, for 0.1 to 40 s, under writes, queries and compaction. It also killed
them 20 times, and paused each within 80 ms of its new start, around its probe. None ended by itself,
and no log had a panic.

Later we listed every way for the process to end.

| Way | Verdict |
| --- | --- |
| **A log line that can't be written** | The logger reported that with `eprintln!`, which panics if standard error is what failed. So a full disk or a closed pipe aborted a node at its next line, and left no trace. Fixed, with a test on `/dev/full` |
| **A compaction thread that can't start** | `thread::spawn` panicked. The job now fails, and is tried again |
| Arithmetic on time | Differences saturate, and deadlines are sums |
| A lease, a fence or a horizon that passed meanwhile | A refused offer, a void edit or an error |
| A task or a channel that ends | Ingest and compaction end only with the runtime. A lost call is an input |
| A broken invariant, off the query threads | Aborts, as it should. We found none that a pause can break |
| The probe | Ends the node only at its start, if the store refuses the keys or is unsafe |
| SIGINT, SIGTERM, SIGHUP, or under `dev` the supervisor's end | The kernel sends SIGHUP to a whole orphaned group that has a stopped member, so that would end every node |

The first fits: a healthy node logs nothing, and one that wakes does so at once, as it finds `head` moved.
But nobody looked at the disk that day, so it is **a likely cause, not a proven one**.

Then four lake nodes were paused at random under `tidewater-faults run --url`, 712 times in three runs, for 0.1
to 90 s and 116 times for over 30. None ended. The first run found two small faults, both fixed. A base failed
if the horizon moved while it looked up what had ended, and an operator's compaction then got `PAST_RETENTION`.
And loading a shard gave up at a replaced file, where other reads plan again. In the other two every promise held.
