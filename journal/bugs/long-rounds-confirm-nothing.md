# A lake whose rounds take over 14 s confirms almost nothing

**Found by** the author of the fix of bulk loads: on the edge's pretend lake, with rounds of 10 s, a queue crawled at one record in 40 s.

**On real processes,** with up to 200 writes of 10 KB in a minute, and each request of the store slowed:

| A request takes | What happened |
| --- | --- |
| 1.2 s | The buffer was empty within 20 s of the last write |
| 2 s, so a round about 10 s | The same within 30 s. The lag reached 45 s |
| 3 s | Nothing was confirmed for over 120 s, and then everything. Two writes were refused. The lake nodes took over from each other |

So the crawl at 10 s is the pretend lake's own: it starts a round the instant that the last ends, and the next shipment waits for two. A real one rests for 0.5 s first.

**Cause.** A lake node gives up a shipment after 14 s, though its round goes on and commits it. The copy that comes next waits for another round.

**Fix.** [The limits grow with the store's measured latency](../store-client.md#a-slow-store). An offer's 8 s mattered as much: a commit that took longer was made again and again.

**Tests.** `a_lake_whose_rounds_take_over_14_s_confirms_records` and `a_lake_on_a_slow_store_confirms_every_shipment`.
