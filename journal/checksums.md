# Checksums in the lake

## The problem

A check flipped one bit in a Parquet file in the store. Reads of the past and queries then gave other values, with no
error. Compaction would have written those into new files and deleted the old ones. Manifests had a CRC-32 from the
start, and we had assumed that Parquet's compression would notice damage. LZ4, Snappy and zstd as Parquet uses them
carry no checksum, and text that doesn't compress is stored as it is.

## Where the checksums go

| Option | Why not |
| --- | --- |
| Parquet's own page CRCs | They leave out page headers and the footer, whose statistics decide which row groups are skipped |
| The store's checksums, such as S3's | They cover whole objects or parts, and we read ranges. They differ between stores |
| A checksum for each fixed block, beneath all readers | Every read grows to block boundaries, and the list must be fetched first. The envelope's chunks are often under 100 bytes |
| A second object for each file | Twice the puts, which are most of the store's bill |
| A trailer inside the file, found by a magic | If the magic is what is damaged, the file passes for an old one. Another sound file under this name passes too |
| **The tail's in the manifest, and each column chunk's in the footer** | |

Readers already fetch exactly those pieces, so there is no new request and no extra byte read. A file of up to 1 MiB is
always fetched whole, so it has just the one checksum, and nothing is added to the file. The manifest says whether a
file has checksums, and is itself checked, so damage can't turn them off.

Postcard is positional, and five kinds of object hold file entries. A new field would have needed an old and a new type
for each. But postcard writes every unsigned number as a varint, so a `u32` can be widened in place. The footer's length
became one wider number that also holds the checksum, and old manifests decode as they are.

## Cost

| | Cost |
| --- | --- |
| In the manifest | 7 or 8 bytes for each file |
| In a file over 1 MiB | 8 bytes for each column chunk. At 30 columns and a row group of 1 MB, that is 0.02% |
| In the embedded store | 4 bytes for each 16 KiB, or 0.02% |
| In a lake node's memory | 4 bytes for each 1 KiB page of a copy that is on disk |
| CPU | `crc32fast` took 0.03 ns a byte in pieces of 16 KiB or more, and 0.08 in pieces of 1 KiB |

The bytes follow from the format. The CPU time is from a loop over 4 MiB that stayed in the cache, on an AMD EPYC with
carry-less multiplication. If a write's bytes are written and read ten times over by compaction, that is about 2 KB and
0.06 µs, beside the 14 µs that the lake spends on it. We didn't time the lake as a whole again.

## Other readers

Iceberg clients read through a lake node, which used to pass the store's stream on. Their ranges are arbitrary, so the
node widens each to whole chunks, checks those and cuts them. It checks the first 8 MiB before it sends a status, so
that most damage is an error with a message and not a broken connection. Manifests and delete files are small, and are
wrapped in the lake's own frame.

The embedded store checks blocks of 16 KiB, with the key, the header and the size mixed into each checksum. It reads
all of a range before it answers, for the same reason. A list doesn't check anything, since one bad header used to
fail the whole list and so every sweep.

## Old files

Files of 0.1.0 and 0.2.0 would have stayed unchecked for 18 months, as settled runs are never merged again. Compaction
now writes each of them again, row for row, when its lane has nothing else to do. That can't find damage that is
already there. Until its turn, a damaged old file can still give wrong values or stop the node.

## What the tests showed

Damage to one table's file stopped compaction of every later table in its shard, because the first error ended the
pass. Each lane now gets its turn. `coalesce_ranges` slices a response without looking at its length, so a file that
was cut short could have stopped the node. Each response's length is now checked first.

A missing object was first left out of `status`, because a miss is normal: compaction has replaced the file, and the
reader plans again. With every Parquet file deleted, all reads failed and `status` said that all was well. A second miss
of one object, under a `head` that was read after the first, is proof of a loss, so that lists it. Forgetting it after
some quiet minutes would have let `status` lie again. It is forgotten when it is back, or when the sweep's own list of
the objects in use no longer has it.

Nothing scans the bucket for damage. At 80 TB that is a cost for an operator to choose, and S3 does it underneath.
