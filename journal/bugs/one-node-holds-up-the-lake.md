# One bad node kept writes out of the lake

**Found by** the tester of the lake.

**How it showed.** A leader that alone couldn't reach the lake went on leading. A lake node kept its shards though no
edge could reach it, or its puts were refused. With slow puts, two lake nodes ousted each other. The cases are
`promise_leader_cut_from_lake_keeps_leading`, `promise_lake_node_out_of_edges_reach_keeps_its_shards`,
`promise_lake_node_that_cannot_write_keeps_its_shards` and `promise_slow_puts_make_lake_nodes_oust_each_other`.

**Cause.** Leading and ingesting followed only the links among peers. Any good read of `head` cancelled a failed put,
and a takeover came after a fixed 2 s.

**Fix.** Edges and lake nodes try their links to each other every 2 s, and one stands aside if a peer reaches strictly
more, twice running. Three failed puts in a row cost a node its shards for 30 s. A takeover waits for three times the
slowest recent put, from 2 to 12 s.

**Tried or considered.** Handing a group over whenever its shipments fail would roll back open transactions in every
outage of the store.

**Data that it reached.** The writes waited in their buffers.

**Cost.** Those pings. For a minute after a slow put, a committer that dies is replaced later.

**Test.** The four cases.
