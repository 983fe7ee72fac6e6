# An overloaded edge stood aside, and its region collapsed

- **Found by:** Independent testers, which were models.
- **How it showed:** Most requests failed long after a burst.
- **Cause:** Only a thread at 85% of a core excused lateness, and nothing looked at the peers.
- **Fix:** A process that uses 0.3 cores is excused. An edge stays aside only while two peers are fit and keep up.
- **Cost and limits:** A slow edge that gets that much CPU is not noticed. Groups still go all at once. Twice the load was not tried.
- **Tests:** `a_node_takes_its_groups_back_from_peers_that_fall_behind_under_them` and its neighbours.
