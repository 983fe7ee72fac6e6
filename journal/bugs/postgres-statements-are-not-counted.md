# Prepared statements, portals and long queries filled a lake node

Found by the review of 0.3.0. Cases: `load/stop_prepared_statements_fill_lake_memory`,
`load/stop_bound_portals_fill_lake_memory`, `load/stop_long_queries_fill_lake_memory_before_refusal`.

**How it showed.** One connection's statements, or a few connections' arguments, took a node far past its budget. So did
queries of 1 MiB that were then refused.

**Cause.** Only planning claimed memory, and only once the text had been split into tokens.

**Fix.** A statement and a portal each hold a claim for as long as they last, and splitting claims by the text's length
first.

**Data.** Nothing stored changes.

**Cost.** Preparing or binding is refused when the budget is full.

**Tests.** The cases, which CI runs, as each stops at a cap on memory.
