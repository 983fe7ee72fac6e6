# A second copy from the first second

## The problem

[Spares](spares.md) left a gap. A fresh file's only second copy was in its writer's memory, and so was a shared file's in its first minute. A full cache kept none, and a large upgrade's parts never had one.
Damage past parity, beside a restart, then stopped the shard, Iceberg and every erasure, and no backup could have the file.

## Options

| Option | Verdict |
| --- | --- |
| Edges keep their records until the file is shredded | It was the plan, and was not built. Every buffer would hold 30 s more of its writes, or over an hour's while compaction is behind. And records are not enough: the lake would have to make a committed file again, byte for byte, from records of many groups that may have moved, and from parts that edges never keep |
| Put a spare only when no original is kept | It doesn't survive a restart, which is the common case |
| Have another lake node keep the bytes | It fills the link that was the limit at the peak, and a lake of one node has no other |
| Have the store copy the object | It would copy damage that was done on the way in, and takes a second request in a row |
| **Put every fresh file, part and shared file twice** | It needs no new message, and the reader's checksums decide which copy is sound |

The first design of spares turned this down for its doubled puts. But a round's files share one object, so it is one more put for each node in each 0.6 s, side by side with the first.

An early spare lies in `spares/`, and has no grace: it goes as soon as its file is shredded, or within 40 s for a bundle. So the bucket doesn't hold 90 minutes of them. A purge lists them with the lake's other files.
Its bits are inverted, so that a store which keeps equal blocks once still has two copies. A search of the bucket for an erased value must invert them back, and the tests' searches do.

## What it costs

The edges' buffers hold nothing more. A lake node puts the bytes of its fresh files, parts and shared files twice, and holds one more copy of a round while it does. A round waits for the slower of two puts.
The committer lists `spares/` every 10 s while there are writes. None of this has been measured at scale.

## What is left

Manifests, `head` and the files of one table have no spare, and are mended from a backup. Scrubbing doesn't read spares. If the store takes a fresh file but not its spare, the round goes on, so that a store which is nearly full takes what it can.
