# Spreading a query over lake nodes

Ballista needs a scheduler and executors as services of their own, and writes shuffles to disk.
`datafusion-distributed` is a library: any node can coordinate, stages stream, and a small query never
leaves its node. Only the latter was built.

## Transport

The library speaks gRPC, which wants a port, and would have needed its own mutual TLS and its own way
to be cut in tests. Its transport trait is public but marked unstable, and its wire types are private.
So gRPC runs unchanged over a byte stream made of calls on the cluster's network, one chunk of up to
1 MiB in flight each way. That suits one data centre, and would be slow across regions.

## A worker that dies

The library has no recovery. Retrying single tasks needs stored shuffles, or operators that can take
rows back. But answers are repeatable down to their order (see `repeatable-answers.md`), so the
coordinator runs the whole query again by itself, and skips the rows that it has sent. Any error of a
spread query takes this path, so a plan that can't be serialised, or a worker of another version,
also costs only time. The price: a query that is simply wrong fails twice, and a rerun has one node's
cores. `p5_a_lost_worker_costs_time_and_never_rows` kills one worker and pauses another in
mid-query, and checks from the metrics that the query had been spread and was run again.

A task names rows by moment and database, never by file, so workers need nothing from the coordinator but
the plan.

## Four nodes against one

The aim is three times. The first design gave 1.5, with one thread a node in one process, at 10 million
changes. The benchmark now runs each node as a process on four cores of its own, on the data of `scans.md`.
Profiles showed three causes.

**A shard was one core's work to pick.** With eight shards, half of sixteen cores had none. Scans are now cut
into slices, ranges of database ids found from the manifests. Slices cost something, as each opens all its
shard's fresh files: a warm group-by rose from 3.3 to 4.1 CPU seconds. So a core joins its neighbouring slices
again before it reads, which brought that back to 3.0.

**The join shuffled both tables**, although rows with one `_db` are in one slice. Declaring scans to be
partitioned by hash would have been a lie that DataFusion acts on: it would pair them with a side that it really
had hashed. Instead, a part of a plan in which no row meets another database's becomes one leaf, `ByDatabase`, which
runs it for each slice. In three alternating runs a cold join on four nodes fell from 9.7-9.9 CPU seconds to
6.5-7.6, and a warm one from 6.1-6.2 to 3.5-3.7. A name can belong to two databases for a moment, when the lake hears
of a new one before the old one's deletion. The engine checks for that, and then joins the ordinary way.

**Equal counts of slices were unequal work.** We had guessed that shards were alike, as databases hash to them. But
each cuts its bases in its own time, and so holds up to twice its live rows. The busiest node did 30% of the
work. Sharing by rows brought that to 27%.

Scans also yield after each row group. Before that, the coordinator's own share could hold its thread while the
other nodes' tasks were still to be sent.

| Cold, seconds, median of 3 | Wall, one node | Wall, four | CPU, one node | CPU, four | CPU, busiest of four |
| --- | --- | --- | --- | --- | --- |
| newest count | 0.88 | 0.42 | 1.95 | 1.81 | 0.54 |
| newest filter | 2.33 | 1.11 | 7.59 | 8.27 | 2.11 |
| newest group-by | 1.74 | 0.94 | 5.71 | 5.99 | 1.56 |
| newest join | 2.19 | 1.07 | 5.11 | 5.58 | 1.44 |
| newest top-k | 3.10 | 1.20 | 7.05 | 7.01 | 1.82 |
| old count | 0.99 | 0.50 | 2.92 | 3.08 | 0.85 |
| old filter | 4.05 | 1.85 | 12.27 | 12.50 | 3.29 |
| old group-by | 3.48 | 3.05 | 8.88 | 9.39 | 2.57 |
| old join | 3.96 | 2.39 | 7.92 | 8.53 | 2.26 |
| old top-k | 5.27 | 3.40 | 11.37 | 12.43 | 3.27 |
| geometric mean | 2.43 | 1.29 | 6.22 | 6.50 | 1.74 |

**In wall time that is 1.9 times, so the aim is not shown to be met.** The busiest of four nodes does 3.6 times less
work than one node alone, which is the most that idle cores could give. The sixteen cores were never idle: the
machine's load was 55 to 85, and 30 in a second run, which gave 1.9 again. The kernel's count for the query threads
of a cold group-by or filter on four nodes has each running for 0.4 to 0.7 s and waiting for a core for 0.3 to
1.8 s. Beyond those two, 0.1 to 0.4 s of each query is unexplained. Some of it is the slowest core: shares are
fixed beforehand, and none takes over another's. It should be run again on an idle machine before that is changed.

It was, on a lake filled afresh, with the sixteen cores nearly idle and the nodes at a higher priority than all else.
The geometric mean of the ten cold queries fell from 2.53 s on one node to 0.80 s on four, or **3.2 times**, and no
query gained less than 2.6. Asked again, they fell from 0.60 s to 0.26, or 2.3 times: that mean includes two counts
that take 10 ms either way. So the shares stay fixed.
