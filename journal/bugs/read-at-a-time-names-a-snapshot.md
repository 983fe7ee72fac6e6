# A read at a time named a snapshot that held more than it had read

- **Found by:** the tester of connectors, and the tester of the console.
- **How it showed:** A consumer of the feed that went on from that snapshot missed 39 of 300 inserts. The command line
  headed such rows with the snapshot too.
- **Cases:** `loss_feed_skips_changes_after_a_read_at_a_time`.
- **Cause:** The reply named the first snapshot in which the time was complete.
- **Fix:** Such a reply has a null `snapshot` and no header, `tidewater.snapshot` is empty, and the command names the
  time.
- **Data that it reached:** Such a consumer may lack changes, and should load its copy again.
- **Cost:** None.
- **Tests:** The case, and `analysts::postgres_and_iceberg_clients_get_the_same_rows`.
