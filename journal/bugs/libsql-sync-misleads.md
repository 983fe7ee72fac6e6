# A libSQL sync succeeded without a write, or hid that one had committed

**Found by** independent testers of 0.4.0, which were models.

**How it showed.** Just after a sync broke off, the next brought nothing. With the lake away, a write committed and got
`UNAVAILABLE`.

**Cause.** The client asks until it gets nothing, so the first request within a second of a transaction was taken for the end
of that sync. The client also reports a failed sync as the failure of the write before it.

**Fix.** A sync is ended only after four transactions in a row. A passing failure of a request for frames is
`OUTCOME_UNKNOWN`.

**Cost.** A busy database's sync takes up to three more requests.

**Test.** `wrong_sync_after_a_broken_one_succeeds_without_a_confirmed_write` and
`loss_replicas_write_is_applied_though_it_gets_unavailable`.

**Still open.** A sync that breaks off after exactly four transactions, and is followed within a second, still ends early.
Its request is the same as the lost one.

No other count or kind of reply mends that. The client stops only at a reply with no frames, and each request has only the generation and frame that its file has stored. So any request that ends one sync
could, had it been lost, begin the next. To end a sync only when nothing is new serves both, but a busy database's sync then never ends, and nor does a replica's write, which syncs.
Whether the request came on the last one's connection would tell them apart only with no balancer between, and the lake node would need a new field to hear of it.

`wrong_sync_after_one_that_broke_at_its_fifth_request_brings_nothing` is marked.
