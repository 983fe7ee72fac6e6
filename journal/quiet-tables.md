# Quiet tables

## The problem

With 100 tables on 64 shards and 1,000 changes a second, a shard's average table gets a row every six seconds. Each table still got a
run every two minutes, because Iceberg could show no snapshot until all its rows were in typed files. After seven minutes there were 15,000
files, mostly footer, and a change took 155 bytes where three tables on 8 shards took 51. Each merge of such runs put a manifest of its own.

## Options

| Option | Verdict |
| --- | --- |
| Many small typed files in one object | Saves the puts, but not the footers, and each table's text is still compressed alone. Not built |
| Keep the one quiet file for longer | Every shredding would write all of it again, up to 400,000 rows |
| Leave a table's rows in the shared files as garbage once it has a run | Simple to write, but the bytes stay, and so do deleted rows |
| **Layers of shared files, each under half the size of the one before** | Chosen |

A table leaves the layers when it has 4,096 rows or 2 MiB, in a job that has taken every layer that holds it. One that turns busy swells the
newest layer, which soon brings that job about. Only runs expire, so no row waits longer than a thirty-second of the retention.

Iceberg no longer waits for any of this. A publication gets one plain copy of its table's rows in the layers. So its snapshot is about half a
minute old instead of two, and `head` alone says which that is, where it had taken every shard's manifest.

A pass over a shard's tables commits all their merges together, or every ten seconds.

## What each change gained

`--example aged -- young` runs seven simulated minutes on one node. Its rows are the benchmark's, which are twice as long as those above.

| | Files beside the fresh ones | Bytes a change | Three tables on 8 shards |
| --- | --- | --- | --- |
| Layers, with zstd 1 | 201 | 149 | 125 |
| With zstd 5 | 201 | 128 | 121 |

Compaction then makes 9 puts a second. Hardly any table has runs to merge so early, so this shows nothing of the shared commits. A test counts
one manifest for five tables' merges.

With `--short-rows` a change takes 54.8 bytes, against 50.4 for three tables. After only 135 s it is 67.9 against 53.7, because 64 shards' fresh files
take about 2 MB however long the lake has run. Compressing the shared files' envelope with zstd saved 0.4 bytes, and was left out.

## What it costs

A read of a quiet table fetches and decodes up to 2 MiB of other tables' rows from each layer. Damage to a shared file reaches all its tables, and stops the
shard's shredding when that comes to its layer. `POST /v1/lake/compact` still gives every table a file of its own.
