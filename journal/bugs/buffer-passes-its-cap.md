# New databases and records of a database's own DDL passed the buffer's cap

**Found by** the tester of requests.

**How it showed.** `promise_batch_of_creates_overfills_the_buffer`, `promise_own_schema_records_outgrow_the_buffer`
and `promise_own_schema_records_outgrow_edge_memory`.

**Cause.** A batch of creates was admitted once, as if it added nothing. A schema counted for 512 bytes a table, and
its decoded copy for nothing.

**Fix.** One entry makes only as many databases as fit a 32nd of the room that is left, and a call's databases
together may hold only as much as is left. An eighth was tried, and passed the cap: six groups took theirs at once. A
schema counts for its encoded size. Eight times that counts towards the next checkpoint, which frees the memory.

**Data that it reached.** Records that are already spooled keep their old weight until the lake takes them.

**Cost.** A database that changes its own schema often brings checkpoints sooner.

A batch that meets a full buffer may be partly made. It was suspected of then getting `BUFFER_FULL`, which would deny that. It gets
`OUTCOME_UNKNOWN`, and the case now checks so.

**Test.** The first case, and `p9_a_databases_own_schema_counts_for_its_size`. The case on memory is too large for the
test suite, so it is run by hand.
