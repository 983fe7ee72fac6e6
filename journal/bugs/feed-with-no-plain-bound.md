# A feed with no plain lower bound went on across a replaced column

- **Found by:** the tester of the feed.
- **How it showed:** The consumer kept the old column's values.
- **Cases:** `wrong_feed_that_filters_or_excludes_by_snapshot_is_not_checked`, `wrong_feed_that_leaves_out_what_it_has_had_is_not_checked`.
- **Cause:** Only the conditions of filters and joins were judged, each by itself, and `>=` between two positions was exempt.
- **Fix:** Three more forms count as lower bounds. One is an aggregate's `FILTER` on `_snapshot`. One is `>=` with a subquery's `min` or `max`
  to which something is added. One is an anti join that takes a table's changes up to a snapshot away from its own history.
- **Left open,** as each has the plan of an ordinary query, and a false refusal lasts for good:
  - `OFFSET` after an order by position is also how anybody pages through history.
  - A correlated `count(*) = 0` over an upper bound is planned as a grouped count that is joined back, as a report of counts is.
    Telling them apart takes reasoning about which counts pass the filter.
  - A `FILTER` or an exclusion by `_time` is how a report compares two periods.
  - An anti join with an upper bound on both sides also asks for each row's last change by then.
- **Left open, with no fix tried:** `NOT IN` is planned as a mark join and not an anti join, as a harmless `IN` under an `OR` is. The judge would have to
  follow the mark up to its condition, to see whether it is negated.
- **Data that it reached:** A consumer that passed such a release should load its copy again.
