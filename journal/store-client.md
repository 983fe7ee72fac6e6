# One client for the store

## Problem

Time limits lived in the lake's `Objects`, in the probe and in the filter of listings. Whoever used the store directly had the
library's hour: one unanswered put kept every later revocation out of the bucket, and another hung every load of an Iceberg table.
Conditional puts were sent once, so one `SlowDown` failed a load. Over HTTPS a put had no checksum and no signed body, so a
damaged upload was stored and confirmed. Each was shown on a cluster, with a mock of S3.

## Where the logic goes

| Option | Against |
| --- | --- |
| The library's timeout and retries | One timeout for every size. It repeats neither a damaged upload nor a conditional put that timed out, and takes a lost reply for a request that was never sent |
| A layer under the library, on HTTP requests | It sees typed statuses, but can't sign the read that settles a conditional put. The lake's tests, on a store in memory, would run without it |
| **A layer over the library, which is the only `ObjectStore` that anybody gets** | It must read statuses and codes from messages. The conformance tests hold that to real replies |

## Conditional puts

Repeating one is harmless at the store, since at most one try can win. Only the answer is in doubt: a repeat may lose to its own
first try. So the client reads the object. The same bytes mean success. Other bytes prove nothing, as they may have replaced ours,
so that is an error and never "another came first". After a refusal that certainly had no effect, a lost race is reported as one.

## Checksums

The library offers only SHA-256. A CRC would have to be a header that is added after signing, which S3 refuses. For a store that
isn't ours the body is signed too, with the same hash, because some stores check only one of the two. It costs each side one
pass of SHA-256 over every byte that is put.

`check-backup` only listed names. It now compares each file's size with its manifest and reads it through the lake's own checked
reader, so it finds exactly the damage that a restored lake would meet.

## A slow store

A late round has three causes: much to write, a store that is slow to answer anything, and one that will never answer. Edges must
hold a bulk load for the first, and must not for the last. An upload shows no progress, so the node makes a small put beside it.

That put also measures the store's latency. Four fixed limits had each ended a slow round: 8 s for an offer, after which the same
offer was committed again and timed out again, 12 s until a takeover, 14 s for a shipment, and 5 s for a put of `head`. The first
three are now the latency times the requests that they cover, if that is more. Scaling them by the last round's length would have
changed what a lake that is short of CPU tells the edges. Confirming a shipment early from the watermarks was not built, because a
receipt also vouches for its sender's mark and news.

A reseed sent each group's news as a shipment, which waited for a round's puts. News now goes straight to the committer. With
7 s for each put but `head`'s, a reseed of seven groups took 83 s with only the changes above, and 57 s with this one too. 0.3.1 took 68 s.
Each is one run on a busy machine. Groups are still mended one after another, and each with changed rows takes a round or two.

**Cost.** While rounds are over a second late, each node makes a put and a delete about once a second. A hung put or get now fails
after 30 s in all, where a small put failed after 10 s. An edge waits up to 106 s for a lake node that is alive and says nothing.
