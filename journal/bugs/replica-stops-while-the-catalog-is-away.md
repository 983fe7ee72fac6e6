# A libSQL replica could not sync while the catalog was away

**Found by** an independent tester, which was a model.

**Cause.** A generation ends once its log is long, and the next one comes from the catalog.

**Fix.** If none comes in 3 s, the old one goes on for another 512 frames.

**Cost.** The replica's log grows during the outage. A new copy still needs the catalog.

**Test.** `stop_replica_stops_syncing_while_the_catalog_is_away`.
