# `revoke --db` voided nothing at a node whose clock was behind

Found by the tester of edges. Cases: `access/leak_revocation_at_slow_clock_voids_nothing`.

**How it showed.** The command succeeded, and every edge went on taking the token.

**Cause.** The cut-off and each token's issue time came from whichever node took the call, and only leaders' clocks are
checked.

**Fix.** Both come from the catalog's leader. SQLite gives its time in milliseconds, so the node's own time is used
where it lies between that and the reply.

**Data.** A token that 0.3.0 dated in the future is refused until that time, and then outlives a `revoke --db` of 0.3.1 or earlier. Revoke again, since
[dates no longer decide](../tokens.md#revoking).

**Cost.** One more read of the catalog for each database's token and each such revocation.

**Tests.** The case.
