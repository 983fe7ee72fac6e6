# `/ready` passed while every group waited to be vouched for

- **Found by:** the review of vouching.
- **How it showed:** A balancer sent clients to a region that served nothing.
- **Cause:** Readiness looked only for leaders.
- **Fix:** An edge isn't ready while its groups are in doubt and none is vouched for.
- **Cost:** `tidewater cluster vouch` may have to be sent past the balancer.
- **Test:** `a_region_that_restarts_without_the_lake_waits_for_an_operator`.
