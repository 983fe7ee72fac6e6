# A node with a wrong clock misjudged tokens and misdated the audit trail

- **Found by:** a tester of 0.5.0, which was a model.
- **How it showed:** A slow edge took expired tokens, a fast one refused good tokens, and `audit --since` left out a slow node's calls.
- **Cause:** Each read the node's own wall clock.
- **Fix:** Tokens, the audit trail, the console's typed moments, the choice among settings and Iceberg's sweep go by the cluster's time.
  `.ci/lint-clocks` sees that each remaining use of a node's own clock gives its reason.
- **Wrong guesses:** The audit trail first used `Net::now`, and its case still failed. A slow voter doesn't follow a median that is far
  ahead and that only one region vouches for. Tokens and entries then used the median itself, and a tester showed that one region's fast
  clocks voided every token in the other. The voters can't tell those two cases apart. A node that doubts them now asks its own region's
  edges, and goes by most of those: see `Net::likely_now`.
- **Cost and limits:** A request whose token can expire takes one short lock more. If most of the catalog's clocks are wrong together,
  tokens expire by that time.
- **Tests:** `leak_edge_with_a_slow_clock_takes_expired_tokens`, `stop_edge_with_a_fast_clock_refuses_good_tokens_as_expired`,
  `promise_audit_trail_misdates_the_calls_of_a_node_with_a_slow_clock`.
