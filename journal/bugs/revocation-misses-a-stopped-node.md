# A node that missed a revocation took the token when it started

Found by the review of 0.3.0, and the damaged line by the tester of the manual's caveats. Cases:
`access/leak_restarted_edge_takes_revoked_admin_token`, `access/leak_revoke_misses_spanning_group`,
`access/leak_damaged_line_revives_a_revoked_token`.

**How it showed.** `revoke --id` succeeded while an edge was stopped. That edge started cut off, and the revoked admin's
token made a new one there. One flipped bit in `revoked-1` did the same.

**Cause.** The command guessed from regions which stopped nodes were sure to find a peer, and a starting node served
whether or not any peer had answered.

**Fix.** The command succeeds only once every node that isn't declared dead has synced the revocation. A starting node
asks all its peers, and answers tokens and `/ready` with `UNAVAILABLE` until one has replied.

**What is left.** Nodes that all lack a revocation, and are cut off together, look just like a region that restarted
during a partition, which must serve. Their homes stop when their [lease](../lease.md) ends. The manual states it.

**Data.** Nothing stored changes. A token that was renewed in this way has a `token` entry in the audit trail.

**Cost.** `revoke --id` says `OUTCOME_UNKNOWN` while any node is stopped, and a node that starts alone serves no token.

**Tests.** The three cases. `one_token_is_revoked_by_itself_and_stays_so_whatever_is_lost` expected success with an edge
killed, and now expects that edge to be named.
