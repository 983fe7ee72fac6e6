# A Parquet reply couldn't hold an interval

- **Found by:** the tester of clients.
- **How it showed:** The difference of two times failed with Arrow's "not yet implemented".
- **Cases:** `stop_parquet_reply_cannot_hold_an_interval`.
- **Cause:** The library doesn't write that type, as Parquet's interval has no sign and no microseconds.
- **Fix:** An interval, or an array of them, is written as the text that CSV has.
- **Data that it reached:** None is stored.
- **Cost:** None.
- **Tests:** The case.
