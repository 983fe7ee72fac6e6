# A catalog member's drain never ended beside a dead spare

- **Found by:** Independent testers, which were models.
- **How it showed:** The command gave up after 120 s.
- **Cause:** An edge that was down counted towards five seats, so the drained edge kept the fifth.
- **Fix:** Only members, and edges that are up, count.
- **Cost and limits:** The catalog has three members until the spare is back.
- **Tests:** `the_catalog_lets_a_drained_member_go_while_its_only_spare_is_down`, and the case `stop_drain_of_a_catalog_member_never_ends_while_an_edge_in_no_group_is_down`.
