# A cursor skipped the rows of a failed `FETCH`

- **Found by:** the review of 0.3.0.
- **How it showed:** The next `FETCH` went on after them, and the cursor ended as if it were whole.
- **Cases:** `wrong_cursor_skips_rows_after_a_failed_fetch`.
- **Cause:** Only the query's own errors were remembered, and not those of sending, cancelling or a time limit.
- **Fix:** After any failure while rows are sent, the cursor refuses every fetch.
- **Data that it reached:** None is stored. Ask again.
- **Cost:** None.
- **Tests:** The case.
