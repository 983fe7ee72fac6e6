# Publishing accepts eight kinds of release that lose older clients' writes

- **Found by:** a tester of 0.5.0, which was a model
- **How it showed:** Older clients' writes never reached the copy, if a trigger's condition skipped NULL, a default stopped it, or a rebuild dropped it. A flag that only chose rows, and a column that was filled
  through its triggers, were dropped unchecked. With no triggers back, or after a contraction that corrected the copy, older clients saved stale rows.
- **Cause:** Publishing asked only whether triggers that may read the original may write the copy, and only once the original was dropped.
- **Fix:** `publish/in_step.rs` refuses a release that ends a live conversion or passes nothing back, and [tries the triggers on sample rows](../trying-conversions.md).
  Choosing rows, filling through triggers and filling from a backup count as copying, if the original is dropped under cluster version 5. Earlier drops go on taking their older clients' writes.
- **Tried and dropped:** Asking for consent for every trigger with a condition would have refused the manual's own.
- **Cost:** A conversion in one direction, and a repair by a column that is later dropped, now need `--abandon-writes`.
- **Still open:** A trigger whose formula differs from the migration's is accepted. So is a condition that no sample meets.
- **Tests:** `versions/in_step.rs`, `a_summary_and_a_backup_are_no_copies_but_choosing_rows_is`, and the cases `loss_conversion_whose_condition_*`, `loss_default_that_publishing_*`, `loss_flag_that_*`,
  `loss_column_that_a_release_filled_*`, `loss_older_client_saves_a_stale_row_*`, `wrong_contraction_that_corrects_*` and `wrong_rebuild_for_another_column_*`.
