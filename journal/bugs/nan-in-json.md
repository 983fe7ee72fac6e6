# A JSON reply sent NaN as null

- **Found by:** the tester of requests.
- **How it showed:** A sum was null beside a false `IS NULL`.
- **Cases:** `wrong_json_reply_sends_nan_as_null`.
- **Cause:** JSON has no NaN, and the library writes null.
- **Fix:** It is the text `"NaN"`, as in PostgreSQL's JSON.
- **Data that it reached:** None is stored. Ask again.
- **Cost:** None.
- **Tests:** The case.
