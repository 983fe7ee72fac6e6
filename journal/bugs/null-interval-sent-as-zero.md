# A NULL interval was sent as zero, and 24:00 as NULL

- **Found by:** the review of 0.3.0.
- **How it showed:** Postgres clients got other values than the query API.
- **Cases:** `wrong_null_interval_is_sent_as_zero`.
- **Cause:** The library doesn't look whether an interval is NULL, and its times end before 24:00.
- **Fix:** NULLs and times are written by our own code.
- **Data that it reached:** None is stored. Ask again.
- **Cost:** None.
- **Tests:** The case, and `test_parameters.py`.
