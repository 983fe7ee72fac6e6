# A write-off in a script deleted databases unasked

- **Found by:** the review of 0.3.0.
- **How it showed:** With no terminal and no `--recover-to`, the command went ahead.
- **Cases:** `loss_write_off_in_script_deletes_unasked`.
- **Cause:** The answer to "was there a terminal to ask at" was dropped.
- **Fix:** It needs `--yes`. The HTTP call needs `"yes": true` since 0.4.0 (`loss_write_off_over_http_deletes_without_consent`).
- **Data that it reached:** The databases can be made again from their past.
- **Cost:** Scripts that delete must add `--yes`.
- **Tests:** The case.
