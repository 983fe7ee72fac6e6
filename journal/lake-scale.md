# The lake at 80 TB, on paper

Everything here is extrapolated from runs of at most 50 million changes. The size is 2 million
databases, 300,000 writes a second at peak and 30,000 on average, and 18 months: 1.4 × 10¹² changes.
We assume 64 shards, three large tables and 1,000 groups.

| What | From | At that size |
| --- | --- | --- |
| Stored bytes | 100 to 120 B a change with bases, measured | 140 to 170 TB, **not 80**. See [compaction](compaction.md) |
| Ingest | 6 µs a write, measured | 2 cores at peak |
| Compaction | 13 µs a write, measured, and a guess of 8 more for three further rewrites as runs grow | 6 cores at peak, under 1 on average |
| Watermarks | About 100 B a database, from the sizes of the types | 200 MB over all nodes |
| Loading a shard | 31,000 databases, and at most 100,000 later log rows | Under 200,000 rows |
| Files | 64 MiB each, and 16 MiB in the log | 2 to 2.5 million |
| Manifests | About 45 B a file | 100 MB in all; 500 KB for each shard and table |
| `head` | About 1 KB a shard, measured; 20 B a group; 4 KB of stamps | About 90 KB, whatever the history |
| Stamps | A page for every 256 commits | 260,000 objects; 18 gets, cold, to find an old time's snapshot |
| Requests | 2.6 puts and 6.5 gets a second for each shard, measured | About $2,600 a month at S3's list prices |
| The sweep | One listing an hour | 2,500 requests |
| A job's memory | Five row groups of each of 32 runs, or 128 MiB of fresh rows a few times over | About 400 MB, and up to 12 jobs on a node |

## What didn't fit, and what changed

- **Long jobs.** On the benchmark's traffic a fifth of all changes stay live, so one shard's base of one
  table has 1.5 billion rows and takes an hour or two. It would have held up every merge in its shard,
  with a new run arriving every few seconds. And its first files would have fallen behind the fence, then
  one hour, before it could commit, for ever. Such jobs now run apart and pin only their inputs, and
  they date their files ahead by the time that they expect to take.
- **Small eras.** The log's bases are tiny, so it kept one for every 400,000 records: millions of
  files of about a megabyte. Old bases are now at least 16 MiB apart.
- **Manifests.** Every shredding rewrote the list of all of a shard's files. Settled history now has a
  list of its own for each table, which routine work leaves alone.
- **Apps.** Each new version rewrote one index of all apps. Now it rewrites its own app's.
- **Many tables.** `head` listed every table in every fresh file. It stops at 64.

## What still doesn't

- One app's index grows by about 13 bytes a version and 20 for each column and storage class. That is
  nothing at a release a week, but 200 an hour for 18 months in *one* app would be over 30 MB, rewritten each time.
- The number of shards is fixed when the lake is made.
- A table that keeps growing gets bases at ever longer intervals, and its settled history with them.
  Its shard's manifest then lists most of its files: up to 1.7 MB, rewritten every few seconds.
- A long job that is interrupted starts again from nothing.
- A backlog of fresh files adds 50 bytes to `head` for every 128. With a million, `head` was 380 to 480 KB
  and a commit took 10 to 11 ms of CPU, against 8 at the start.
