# A refused dial deposed a live leader

**Found by:** a tester of 0.5.0, a model.

**How it showed:** Behind a firewall that rejects only new connections, a region elected leaders several times a second once its edges had added a thread.

**Cause:** Any refused dial told Raft that the peer had stopped.

**Fix:** It does so only if no open connection to that peer answers. A process that has died loses its connections at once, and a failed dial is repeated after 50 ms.

**Cost:** A failover may begin 50 ms later, if the refusal is seen before the last connection's end.

**Test:** `promise_firewall_that_rejects_new_connections_keeps_deposing_leaders`.
