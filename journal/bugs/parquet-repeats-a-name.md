# A Parquet reply could repeat a column's name

- **Found by:** the tester of connectors.
- **How it showed:** pandas refused the file.
- **Cases:** None.
- **Cause:** The result's names were written as they were.
- **Fix:** A repeat gets the first free number, as in `id_2`.
- **Data that it reached:** None is stored. Ask again.
- **Cost:** None.
- **Tests:** `test_pandas_reads_a_parquet_reply_that_repeats_a_name`.
