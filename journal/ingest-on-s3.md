# Ingest on a store as slow as S3

A round put one file for each shard, looked for each, and waited for the slowest. With 32 shards on a node that is 64 requests, so
at 0.5% of stragglers a quarter of all rounds met one. The floor is one put for each node and one of `head` for each round, and a lag
of about two rounds, since a group calls a time complete only after its records are confirmed.

These are single 70-second runs of `tests/cases/measure_ingest.py`, with 64 shards, 100 tables and two nodes, on a test build and a
very busy machine. They are from before quiet tables had layers, and too short for such tables to get files of their own.

| Step | Lag at 0.5%, median and p99 | At 5% | Puts a second at 0.5% |
| --- | --- | --- | --- |
| Before | 6.4 and 11.0 s | 19.7 and 27.3 s | 41, held down by slow rounds |
| Bundles, copies of slow requests, and shreddings that wait for a round | 2.7 and 3.9 s | 2.4 and 3.9 s | 9.4 |
| Rounds on the committer's clock, which take news until their offer | 1.4 and 2.1 s | 1.9 and 3.4 s | 14.3 |

The changes within a row were not measured apart. In the last two rows groups also sent their news as soon as a confirmation came.
That was left out, as it shifted an edge's recovery from a full disk past the limit of its scenario, for a reason that was [found only later](bugs/followers-shortage-outlasts-its-full-disk.md).
Without it news can miss one more round, which is 0.6 s. Measured so, and with layers, the median and p99 are 1.8 and 2.9 s at 0.5%,
and 2.1 and 3.3 s at 5%, with 14.2 puts a second.

- **Bundles.** A node's files lie end to end in one object, and an id has the offset of its file. One Parquet file for all shards
  would have had every shard decode all rows, as files are sorted by id and shards go by its hash. Past 8 MiB a round starts another object.
- **Deleting them.** The grace must run from when the last shard has shredded its file. Keeping that in memory would never delete
  anything on a node that restarts more often than the grace. So `head` records how the birth of the oldest bundle in use has risen.
  A bundle may stay a quarter longer than its grace, and a shard that can't shred keeps all later bundles too.
- **Slow requests** are sent again after twice the median of their kind. A conditional put that loses to its own copy reads the object to find that out.
- **Rounds** used to rest after their own commit. Two nodes that once fell out of step stayed so, and each then took a commit of its own.

Of the last row's puts, 3.3 a second are bundles, 1.7 are of `head`, and 9.2 are shreddings' files and manifests. Shredding is the next thing
to cut, and it also makes most of the 126 gets a second.

A round of several objects still waits for all of them, so one very large transaction holds up its node's other shards.

## A reseed on a slow store

A reseed ships one group after another, so its time is a count of rounds. With puts of 7 s, four groups took 46 s before the home's catalog was
saved first, which adds one put that is needed. Rounds on the committer's clock made that 88 s. A log of the puts showed why: the rest could be near
zero, so each group's records just missed a round that held only the catalog's. Copies of requests were suspected, but delayed nothing there.

Now a round whose files took 3 s skips one start, and two from 6 s. That gave 57 to 66 s, but one whole case still took 117 s. A group that rejoins
waits for the answer to its news, which could also cost a slow round. So news gets rounds of its own during that rest.
Four groups then took 48 and 50 s, and five took 58 s twice. The cost is up to 1.2 s of lag after a slow round, and up to 14 puts of `head`
were seen in that time. A backlog of 32 MiB ends the rest. Reseeding groups side by side was not tried.
