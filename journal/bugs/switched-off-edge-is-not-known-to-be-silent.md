# An edge that had been switched off was not known to be silent

**Found by:** a tester of 0.5.0, a model.

**How it showed:** After an evacuated region was switched off, other regions' edges sent writes into their idle connections to it, and reported unknown outcomes. A drained edge that
was switched off delayed the first request for each name that it kept, for ever.

**Cause:** Silence was measured only on an open connection with a message outstanding. An idle one looked well, and so did one that was being dialled.

**Fix:** Connections that carry writes are pinged every 2 s. A peer whose connection or dial has had no answer counts as silent until a connection to it opens.

**Still open:** A write that is sent in the first 2.4 s after such a machine goes off can still get `OUTCOME_UNKNOWN`. To end that, an evacuation must tell every router of the groups that it has retired.

**Cost:** One small message every 2 s on each such connection.

**Tests:** `promise_switching_off_an_evacuated_region_leaves_writes_unknown` and `promise_drained_edge_that_is_switched_off_delays_first_requests_for_ever`.
