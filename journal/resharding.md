# Doubling the shards while serving

A shard is ingested and compacted by one node, so their number bounded a lake for ever. `DbId::shard` cuts the range of a hash
into equal parts, so with twice the shards each is split exactly in two. Files are sorted by database id and not by its hash, so an
heir's rows lie all over its parent's files.

## What was chosen

| Question | Choice | What lost |
| --- | --- | --- |
| What does the commit write? | Only `head`. Each heir names its parent's manifest by an id that is marked as inherited, and reading it passes the mark on to every id inside | A manifest for each heir, prepared ahead. All of them would have to be current in one commit, while compaction replaces them every few seconds |
| Where does a shared file lie? | Where it was written. The id says so, and all code that builds a path from an id stayed as it was | A field in `File`. Manifests, archives, pages and replaced objects would each have needed one too |
| What does shard 3 mean? | A `ShardId` is 3 of 8. Work for a shard that was split fails at `Head::shard`, and the committer takes no batch or rewrite of it | A bare number and a generation beside it. Any place that forgot the generation would have read another shard |
| Who deletes a shared file? | The sweep of its folder, once no heir names it or has it in its grace. It asks the other heirs only while it has a candidate | Counts of references, which need a commit that spans shards |
| How is an old snapshot read? | By the shards that it had, from the files of their heirs | By today's shards. A query without `ORDER BY` would have changed its order, and a sum of reals its last digits |
| How do an edge's queues split? | New queues go after the old ones, and count on from their parents' ends. An old queue's records are dealt out to its heirs' ingesters | Moving the buffered records. Members spool at different times, so applying the entry would have had to read files |

The parts of a large upgrade are stored before their record exists, and the shards may split in between. So parts and pins always
lie in the folders of the shards that the lake was founded with.

Dealing records out also serves a lake with fewer shards than the edges have queues, as after a backup is put back. So a reseed no
longer refuses another number of shards.

## What was easy to miss

- A rewrite of inherited files may have no rows at all, and its count of rows proves nothing.
- An idle heir would have kept a shared base for ever, with the rows of a database that its sibling had deleted. A base that
  is inherited is now cut again once it is behind the horizon.

## What it costs

- Nothing is rewritten for the split's sake. Until compaction comes to a file, a scan of all shards reads it once for each heir, and
  Iceberg lists it once for each, with position deletes for the other heirs' rows. A read of one database costs what it did.
- A round of ingest that is in flight is sent again, every node loads its watermarks again, and running jobs are lost.
- A file of 0.2.0 has no checksums, and only the count of rows showed a damaged database id in it. So a resharding
  is refused until compaction has renewed it.

1,700 seeds of the simulation pass, a third of them with a resharding. It has no Parquet, so `lake/tests/lake/reshard.rs` compares
every moment with a replay of the logs.
