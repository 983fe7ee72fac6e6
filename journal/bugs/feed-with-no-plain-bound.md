# A feed with no plain lower bound went on across a replaced column

- **Found by:** the tester of the feed.
- **How it showed:** The consumer kept the old column's values.
- **Cases:** `wrong_feed_that_filters_or_excludes_by_snapshot_is_not_checked`, `wrong_feed_that_leaves_out_what_it_has_had_is_not_checked`.
- **Cause:** Only the conditions of filters and joins were judged, each by itself, and `>=` between two positions was exempt.
- **Fix:** Three more forms count as lower bounds. One is an aggregate's `FILTER` on `_snapshot`. One is `>=` with a subquery's `min` or `max`
  to which something is added. One is an anti join that takes a table's changes up to a snapshot away from its own history.
- **Second fix:** `NOT IN`, counts, outer joins, `OFFSET` and the same on `_time` are [judged too](../feed-across-releases.md#leaving-out-earlier-changes).
- **Third fix:** So is a `UNION ALL` of the earlier changes and all of them, under a count or a tag that keeps just those which come once (`bounds/stacking.rs`).
- **Left open** (`wrong_feed_that_turns_pages_or_adds_up_totals_is_not_checked`): `LIMIT 100 OFFSET 100` in the order of the changes, and
  `sum(cost) FILTER (WHERE _time > T)`. Take a consumer that read the first page, or the sum up to T, before the release, and an analyst who
  read it afterwards or never. They now send the same text, with the same token, to the same snapshot, and the analyst's answer is right. All that differs is what
  the client has kept, which no request says. So whatever refuses the one refuses the other, and for pages it would do so for good.
- **Checked independently,** by another model. To refuse only pages that span the release fails, as the next page may begin just at it. To remember a token's
  earlier pages fails, as a consumer may change its token or share it. The argument stands.
- **Data that it reached:** A consumer that passed such a release should load its copy again.
