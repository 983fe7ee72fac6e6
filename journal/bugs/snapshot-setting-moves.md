# Asking for `tidewater.snapshot` moved it

- **Found by:** the tester of connectors.
- **How it showed:** A consumer of the feed went on from a later snapshot than it had read, and missed an insert.
- **Cases:** `loss_feed_skips_changes_as_current_setting_moves_the_snapshot`, and `loss_feed_skips_changes_as_a_ping_moves_the_snapshot`,
  in which the tester of clients showed that the first fix still let `SELECT 1` move it.
- **Cause:** Planning any statement set it, even one of the catalogs, or one that was only described.
- **Fix:** Only running a query that names one of the app's tables sets it.
- **Data that it reached:** A consumer that used `current_setting` may lack changes, and should load its copy again.
- **Cost:** None.
- **Tests:** The cases.
