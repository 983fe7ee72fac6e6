# An edge took a revoked admin's token after its lease

- **Found by:** an independent tester, which was a model.
- **How it showed:** At a cut-off edge, the token revoked another admin's, and that spread once the link was back.
- **Cause:** Only lake nodes stopped taking tokens when their lease ended.
- **Fix:** An edge with no lease refuses management calls. It still serves status, metrics and `vouch`, which show and
  mend that state, and still passes on calls that a lake node checks for itself.
- **Cost and limits:** Such a call waits up to 2 s for a lease, for the sake of an edge that has just started. A revoked
  token could still read that edge's status and metrics, and vouch without granting a lease.
- **Closed in 0.5.0:** Those routes take only a token that is younger than the lease. Any revocation of it is then younger too, which is the bound
  that all other routes have. Refusing them outright was rejected, as an operator needs them most just then. A scraper's old token is refused there, and its failed scrape is an alarm in itself.
- **Tests:** `leak_edge_takes_a_revoked_admins_token_after_its_lease` and `leak_revoked_admin_vouches_for_a_region_that_is_cut_off`.
