# A clean stop failed requests that were under way

**Found by** the testers of requests, of connectors and of caveats.

**How it showed.** `promise_sigterm_drops_a_running_postgres_query`,
`promise_edge_cuts_the_reply_of_a_lake_node_that_is_stopping`, `promise_sigterm_leaves_a_restores_outcome_unknown` and
`promise_restart_fails_a_long_statement`.

**Cause.** A node waited for no Postgres query. An edge took a lake node that had stopped listening for lost. The time
for finding a leader ran on while the old one worked.

**Fix.** A stopping node finishes the Postgres queries that have begun, and refuses others. An edge gives a lake node
that refuses connections its time to stop. A leader that worked long and then declined gives the next a fresh 10 s.

**Data that it reached.** None.

**Cost.** None.

**Test.** The first three cases, of which the first is run by hand, since its query ends close to the limit of 30 s.
Also `the_next_leader_is_asked_however_long_the_last_one_worked`.

**What the fix broke.** The tester of the fixes found that a stopping lake node waited 32 s for an idle asyncpg client, which
sends no Sync after it prepares a statement. Describing a statement no longer leaves the connection counted as busy. Test:
`stop_idle_asyncpg_client_holds_up_a_stopping_lake_node`.

The first case's query of 25 s can pass the 30 s that a node waits when the machine is busy, so CI runs it with one of 8 s, as
`promise_sigterm_drops_a_short_postgres_query`. That fails on 0.3.0 too.
