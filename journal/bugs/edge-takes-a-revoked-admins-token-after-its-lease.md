# An edge took a revoked admin's token after its lease

- **Found by:** an independent tester, which was a model.
- **How it showed:** At a cut-off edge, the token revoked another admin's, and that spread once the link was back.
- **Cause:** Only lake nodes stopped taking tokens when their lease ended.
- **Fix:** An edge with no lease refuses management calls. It still serves status, metrics and `vouch`, which show and
  mend that state, and still passes on calls that a lake node checks for itself.
- **Cost and limits:** Such a call waits up to 2 s for a lease, for the sake of an edge that has just started. A revoked
  token can still read that edge's status and metrics, and vouch without granting a lease.
- **Tests:** `leak_edge_takes_a_revoked_admins_token_after_its_lease`.
