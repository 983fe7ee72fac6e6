# The lake at 80 TB, on paper

Everything here is extrapolated from [a run of 210 million changes](packing.md#the-result). The size is 2
million databases, 300,000 writes a second at peak and 30,000 on average, and 18 months: 1.4 × 10¹² changes.
We assume 64 shards, three large tables and 1,000 groups. [An aged lake](aged-lake.md) has since measured some of it.

| What | From | At that size |
| --- | --- | --- |
| Stored bytes | 81 B a change with bases and 55 without, measured with `--aged`. We add 5 and 4 for times, snapshots and LSNs that lie months apart | About 120 TB, **not 80**; 83 TB without bases. Real text gains less from packing, and real updates return to recent rows, which gains more |
| Ingest | 3.5 µs a write, measured without HTTP | 1 to 2 cores at peak |
| Compaction | 10 µs a write, measured, and a guess of 6 more for five further rewrites as runs grow and expire | 5 cores at peak, half a core on average |
| Watermarks | About 100 B a database, from the sizes of the types | 200 MB over all nodes |
| Loading a shard | 31,000 databases, and at most 100,000 later log rows | Under 200,000 rows |
| Files | 64 MiB each, and 16 MiB in the log | 2 million |
| Manifests | About 45 B a file | 90 MB in all; 1.4 MB a shard |
| `head` | About 800 B a shard, measured; 20 B a group; 4 KB of stamps | About 75 KB, whatever the history |
| Stamps | A page for every 256 commits | 260,000 objects; 18 gets, cold, to find an old time's snapshot |
| Requests | 2.6 puts and 6.4 gets a second for each shard, measured | About $2,600 a month at S3's list prices |
| The sweep | One listing of each shard every 50 minutes | 2,000 requests |
| A job's memory | Five row groups of each of 32 runs, or 128 MiB of fresh rows a few times over | About 400 MB, and up to 12 jobs on a node |
| The longest job | One shard's settled run of one table, over half the retention | 3.7 billion rows and 150 GB: about two hours |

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
- **Expiry.** Runs spanned a sixteenth of the retention, in which few rows change twice, so nearly every
  update would have been stored whole. Settled runs now span up to half, and are cut as they expire.
- **Packing** waits for the snapshot that Iceberg shows, which takes every shard's manifest to find. At first
  each node fetched all 90 MB as they changed. It now looks twice a minute at most, and only while a base waits.
- **Apps.** Each new version rewrote one index of all apps. Now it rewrites its own app's.
- **Many tables.** `head` listed every table in every fresh file. It stops at 64.

## What still doesn't

- One app's index grows by about 13 bytes a version and 20 for each column and storage class. That is
  nothing at a release a week, but 200 an hour for 18 months in *one* app would be over 30 MB, rewritten each time.
- The number of shards is fixed when the lake is made.
- A backlog of fresh files adds 50 bytes to `head` for every 128. With a million, `head` was 380 to 480 KB
  and a commit took 10 to 11 ms of CPU, against 8 at the start.
