# Erasing a database

## The problem

A deleted workspace stayed readable for 18 months, also through its own token. Removing it sooner collides with two promises:
a snapshot's answer never changes, and nothing may harm another database. Its rows also lie in many places, of which only the
lake's lanes are listed anywhere.

## Hiding comes first

| Who must know | How | Why not otherwise |
| --- | --- | --- |
| Every node, before the call returns | As a revocation | That already reaches every node, names those that it misses, and survives in each folder and the bucket. The catalog alone can be put back |
| Every query, alike on all nodes | A commit in `head` | A query that is spread over nodes needs one list. The snapshot also says which moments are "earlier" |

A scan leaves out the databases that were erased when its query began. Before that, the query is refused if it is at an earlier
moment and such a database was alive, or had changes, within what it reads. That is judged from the rows for its creation and
deletion, which stay. Judging by its data would make the refusal end once the bytes had gone.

## The lake's bytes

A database joins a batch once its delete has reached the lake, so no more rows can follow. Shredding then brings all of its rows
into lanes, and that spares fresh files, bundles, layers and parts any code of their own. Each file that holds one is copied
without it. Merging instead would have rewritten whole runs.

Whatever `head` doesn't name may still have the rows. So the batch ends by listing the bucket and deleting all such objects,
twice, since a job that was reading one may write another orphan.

`cargo run --release -p tidewater-lake --example aged -- erasures` gives the cost of 1,000 erasures a day, among the two million
databases and 134 TB of [the aged lake](aged-lake.md). It uses the real policy's files, with modelled sizes and evenly sized databases.

| Time allowed | In a batch | Share of the lake | TB a day | MB/s |
| --- | --- | --- | --- | --- |
| One by one | 1 | 0.3% | 347 | 4,019 |
| A day | 500 | 38% | 102 | 1,180 |
| **A week** | 3,500 | 65% | 25 | 287 |
| 30 days | 15,000 | 80% | 7 | 83 |

We had expected "only the files that hold them" to be a small share. It is for one database. But a run spans a week and a file
hundreds of databases, so a batch of 55 in each shard touches most files. At this rate only a longer time makes it much cheaper.
A key for each database would make erasing free, and was rejected because Iceberg's readers need plain Parquet.

## The edges' bytes

Nothing records which pack, log segment or former home has a database's old bytes, and recording it would cost every write. So an edge
condemns every file that is older than the batch, and lets ordinary checkpoints move out what is live. That costs one rewrite of
each edge's disk for each batch, and adds no new way to write a file.

It takes two waves. An edge that had rewritten its files could get the bytes again, in a copy from a peer that had not yet dropped them.

A replica that was set aside is left to the operator. It may hold other databases' only writes, and no running code can rewrite it.
