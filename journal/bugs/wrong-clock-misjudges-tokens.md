# A node with a wrong clock misjudged tokens and misdated the audit trail

- **Found by:** a tester of 0.5.0, which was a model.
- **How it showed:** A slow edge took expired tokens, a fast one refused good tokens, and `audit --since` left out a slow node's calls.
- **Cause:** Each read the node's own wall clock.
- **Fix:** Tokens, the audit trail, the console's typed moments, the choice among settings and Iceberg's sweep go by the cluster's time.
  Each remaining use of a node's own clock gives its reason.
- **Wrong guess:** The audit trail first used `Net::now`, and its case still failed. A slow voter doesn't follow a median that is far ahead
  and that only one region vouches for, so that it commits nothing ahead. Tokens and entries use the median itself.
- **Cost and limits:** A request whose token can expire takes one short lock more. If most of the catalog's clocks are wrong together,
  tokens expire by that time.
- **Tests:** `leak_edge_with_a_slow_clock_takes_expired_tokens`, `stop_edge_with_a_fast_clock_refuses_good_tokens_as_expired`,
  `promise_audit_trail_misdates_the_calls_of_a_node_with_a_slow_clock`.
