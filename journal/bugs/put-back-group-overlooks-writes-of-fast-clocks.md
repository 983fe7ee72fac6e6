# A group that was put back overlooked writes that fast clocks had dated

- **Found by:** A model, by reading the code.
- **How it showed:** The lake vouched for a group that lacked its mark, for as long as the group's time was before that mark.
- **Cause:** A lost mark was looked for only in the gaps of the log, which end at its present time.
- **Fix:** A group logs nothing while it asks for the lake's word, so any later mark in `head` refutes it then. Shipments still go by the gaps, since they may be overtaken.
  A later mark in the catalog refutes it too, if it has never been reseeded.
  Since 0.5.0 a reseed deletes the catalog's later mark, so a reseeded group heeds any mark that was read after its reseed.
- **Cost and limits:** The catalog's own marks lie in every node's memory, and a reseed leaves them. So a reseeded catalog goes by the gaps of its log and by `head`.
- **Tests:** `a_group_that_lacks_writes_which_fast_clocks_dated_is_not_vouched_for` and `a_group_that_lacks_writes_which_fast_clocks_dated_stops_on_the_catalogs_word_alone`.
  `a_reseeded_group_that_lacks_writes_which_fast_clocks_dated_stops_too` covers a reseeded group.
