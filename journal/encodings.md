# An encoding that can gain fields

## The problem

Up to 0.3.1 every message and stored value was positional postcard. A reader had to know every field, so no two versions
could run together, and formats grew by tricks: a record began with a zero, an identity with two empty names, a list with
the length 2⁶⁴ − 1, and a checkpoint had values trailing after its end. Each trick needed a hand-written reader in serving
code. A follower panicked at a log item that it didn't know.

## Options

We encoded copies of the definitions that one write passes through, with typical values. Each cell is bytes, and then
nanoseconds to encode and to decode: the best of 15 rounds, on a busy machine. Two more runs were up to twice as slow.

| | Log item | Record | Shipment of 100 | Forwarded call | Raft append |
| --- | --- | --- | --- | --- | --- |
| postcard, as before | 273, 31, 67 | 119, 33, 46 | 11,906, 3,236, 5,064 | 153, 47, 150 | 30, 37, 28 |
| **MessagePack, fields by number** | 294, 112, 146 | 136, 68, 87 | 13,615, 6,674, 10,161 | 181, 147, 271 | 55, 89, 117 |
| MessagePack, fields by name | 371, 92, 316 | 200, 64, 152 | 20,057, 6,745, 17,731 | 375, 156, 498 | 149, 56, 187 |
| MessagePack, arrays | 287, 60, 176 | 130, 49, 70 | 13,009, 3,203, 9,109 | 190, 146, 272 | 50, 30, 76 |
| minicbor's own derive | 281, 75, 94 | 127, 75, 68 | 12,708, 7,921, 7,393 | 166, 156, 222 | 44, 95, 78 |
| serde_cbor_2, packed | 293, 187, 211 | 136, 97, 84 | 13,614, 9,432, 8,934 | 202, 229, 500 | 55, 115, 124 |
| serde-brief, by index | 314, 135, 254 | 152, 127, 135 | 15,223, 12,591, 13,022 | 219, 225, 451 | 76, 170, 132 |
| postbag, slim | 283, 310, 589 | 123, 165, 378 | 12,111, 16,316, 54,107 | 163, 478, 989 | 38, 273, 585 |

- **prost** was not measured. It has no generics, tuples or borrowed bytes, so it needs a second set of hundreds of definitions,
  with conversions.
- **minicbor's derive** is the smallest and about the fastest. It needs a number on every field, and adapters for the types of other
  crates, beside the serde derives that JSON still needs.
- **rmp-serde's arrays** are refused by a reader once they have grown, and its names double a call.
- **postbag** is made for this, but allocates for each struct and can't borrow, so a follower would copy each delta.
- **serde_cbor_2** and **serde-brief** do what we want, but have few users, and were slower.

So we read with `rmp-serde`, which takes numbers for names as it is, and write with a small serializer over `rmp`. No
definition changed, except that those with hand-written encodings became plain derives.

A field's number is its place. That is easier to get wrong than a number in an attribute, so the golden bytes record names too.

Two things were not as we assumed. serde's own `Range` and `Duration` can't read their fields by number, so they are written as
lists. And `Some(None)` would come back as `None`, so the serializer refuses it.

## What it costs

Adding up the table for one forwarded write that shares its entry with no other gives about 1.5 µs more, over all nodes.
A write takes about 590 µs of a core in all. We did not try to see that in a whole cluster.

| Stored | Before, bytes | After |
| --- | --- | --- |
| The `head` of two small clusters | 1,708 | 2,389 |
| Their shards' manifests | 5,162 | 7,756 |
| Their versions' definitions | 27,467 | 31,260 |
| A database's row in the ledger | 62 | 86 |
| The reply that an idempotency key keeps for one insert | 45 | 82 |

Rows and page deltas are opaque bytes, and stay postcard. So does a database's first page, whose zeros already let it grow.
So do two hashes that are stored, a request's digest and a schema's fingerprint: their definitions can't gain a field
until the hash is given a form of its own, and golden bytes say so.

## Old data

The first idea was a copy of each old definition with a conversion into the live one. But every new field would then have
touched the conversions. Instead the frozen copy is written out in the new encoding, and that is read as the live type. New
fields take their defaults, there are no conversions to keep, and `tidewater-formats` imports nothing of ours.

| What | Converted | Why |
| --- | --- | --- |
| Checkpoints, ledgers and the page files of 0.2.0 | Once, before the edge serves | Page files had branches in reading, flushing and cleaning. An edge of 0.2.0 now starts only once it has copied its pages, 512 MiB to a step |
| Log entries | As they are applied | Members must have the same bytes, and one item's chunks may lie partly in a checkpoint and partly in another member's log |
| Log segments and spool files | As they are read | They are soon gone, and a spool may be as large as the buffer |
| `head` and manifests | As they are read | The next commit or compaction replaces them. Rewriting them all would race with both |
| Parquet files, with the events and schemas in the lake's log | As they are read, for good | There may be 80 TB |
| Side files | As they are read, for good | It would take a write to every database |
| Plans | As they are read, for good | A plan's format also says how its migration runs |
| Iceberg publications | Never | They last an hour |

We thought of renaming each page file to a pack, which copies nothing. But every checkpoint lists all packs, and cleaning
never merges those that have no garbage.

The first conversion kept one pack open from step to step. A test on a nearly full disk found that a kill then left bytes
in that pack which nothing could free. Each step now loads the last checkpoint afresh, just as a start does. It also
copied whole files, so an edge with no room for a second copy of its largest database could not have started. Files are now
taken from their ends, and shortened.

0.3.1 exits on a converted edge's folder. Its lake node stays up on a converted bucket, but logs that it can't read `head`,
and nothing in a bucket can make it exit. We compared every file before and after, and neither changed any.

## Golden bytes

Samples that are written by hand would have to be edited for each new field, and would miss the rare variants. So a
deserializer makes up values of any type, and a few that cover each field and variant are kept, with their meaning
by name. A test then asks only that this meaning is still there. The samples of 0.3.1's formats were made the same way, from
the definitions as they then were, so they check the frozen copies too. Those of checkpoints, ledgers and log segments were not:
the fixtures check these. Messages that hold text which is parsed, such as a token's id or a setting, have no samples.

## For nodes of two versions

An older node skips a field that it doesn't know, and so loses it when it writes that value again. A newer one must therefore
not rely on a new field until the update is finalized, and must send no new variant before then. [This](updates.md) says how.
