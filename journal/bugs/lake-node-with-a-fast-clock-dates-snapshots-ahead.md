# A lake node with a fast clock dated snapshots ahead

- **Found by:** Independent testers, which were models.
- **How it showed:** It started while most of the catalog was down, and a query of the last five minutes was then empty.
- **Cause:** With no median, a node trusted its own clock.
- **Fix:** Until it has a median, a lake node asks every edge and lake node, and takes no time later than that of half the clocks that it knows. Refusing to commit would have stopped the lake in every such outage.
- **Cost and limits:** It asks ten times a second meanwhile. With just one other node in reach, the slower clock holds.
- **Tests:** `with_no_median_one_fast_clock_dates_nothing_ahead`, and the case `wrong_lake_node_that_starts_in_a_regions_outage_dates_snapshots_by_its_clock`.
