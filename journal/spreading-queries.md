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

A task names rows by moment and shard, never by file, so workers need nothing from the coordinator but
the plan. It follows that a scan spreads over at most as many nodes as there are shards.

## Four nodes against one

The aim was three times. **It was missed: 1.5 times** as a geometric mean. The data and queries are those
of `scans.md` (`bench.py --cores 1`, with `--nodes 1` and `--nodes 4`, sets up the same). Each node has one
query thread; all are in one process and talk over loopback. Runs alternated, at snapshots that no query
had read, on a machine with more load than cores. Medians of five:

| ms | One node | Four, at first | Four, yielding | CPU of a repeat, one node and four |
| --- | --- | --- | --- | --- |
| count | 98 | 90 | 62 | under 10, 20 |
| filter | 343 | 275 | 153 | 220, 260 |
| group-by | 242 | 172 | 107 | 150, 210 |
| join | 531 | 450 | 475 | 320, 1,130 |
| top-k | 336 | 229 | 364 | 170, 580 |

The "at first" column is from an earlier run, in which one node took 110, 295, 253, 653 and 323 ms.

At first even the filter hardly gained. A scan of cached files never waits, so the coordinator's own
share could hold its one thread while the other nodes' tasks were still to be sent. Scans now yield after
each row group, and the filter and the group-by gain 2.2 times.

The join shuffles both tables whole, and its CPU more than doubles. That shuffle is needless, since rows
with one `_db` are already on one node. The top-k's plan is as it should be, with ten rows from each
partition. Its CPU was 240 ms in the earlier run and 580 in this one, which we haven't explained.
