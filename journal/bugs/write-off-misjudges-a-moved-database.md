# A write-off misjudged databases that had moved

- **Found by:** the review of 0.3.0.
- **How it showed:** It reported too late a time for a database that had just moved in, and skipped one whose move a
  restored store lacked.
- **Cases:** `loss_write_off_reports_too_late_a_time`, `stop_write_off_after_store_put_back_skips_database`.
- **Cause:** It took the lake's last home for the lost one, and used that group's completeness.
- **Fix:** A group's completeness counts only if it is lost and had not sealed the database. A database is lost too if
  the catalog has it in a lost group, in a later epoch than the lake.
- **Data that it reached:** Earlier reports stand: for a database that had just moved, trust the time of its move. A
  skipped database is recovered by a reseed.
- **Cost:** None.
- **Tests:** The two cases.
