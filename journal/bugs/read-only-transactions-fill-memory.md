# Read-only transactions filled an edge's memory

**Found by** an independent tester, a model. **Case:** `homes/stop_read_only_transactions_fill_edge_memory`. It fills memory, so a
test in `pages/lasting.rs` stands in.

**Cause.** A snapshot shared every page that was cached at its start, and kept them as the cache let go.

**Fix.** Once the cache has let go of a sixteenth as much, the snapshot drops what the packs have. What it still holds beside the
cache counts against the budget.

That leans on the newest view handing down pages, which it began only at a transaction's second request, and never did for those
that a `VACUUM` gave up. It now does both for cached pages: see
`homes/wrong_read_only_transaction_loses_pages_that_the_cache_let_go`. A page that is given up uncached looks damaged, which
explains the lead about checksums on sound disks. The transaction still gets `CONFLICT`, but no longer that cause.

A first test also ran `VACUUM` and failed, as nothing keeps those pages. The manual allows that.

**Cost.** Such a transaction reads more from the packs.
