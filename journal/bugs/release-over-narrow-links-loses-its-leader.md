# A release over narrow links lost its leader

- **Found by:** Independent testers, which were models.
- **How it showed:** At 20 Mbit/s, an upgrade of 12 MB caused about 280 elections in 70 s, and never committed.
- **Cause:** Heartbeats waited behind appends, and only whole messages were signs of life.
- **Fix:** While a peer's bytes keep coming without a break, its followers put off their elections and go on answering, and its leaders don't count it as silent. That confirms no read and commits nothing.
- **Cost and limits:** It lasts for 20 s at most. Other groups on that link still wait behind the upgrade.
- **Tests:** The case `stop_release_over_narrow_links_leaves_its_group_without_a_leader`, which needs `tc` and rests on timing, so CI does not run it.
