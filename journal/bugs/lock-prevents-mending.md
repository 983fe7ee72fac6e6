# A locked app's database couldn't mend a clash of names

- **Found by:** the review of 0.3.0
- **Cases:** `stop_locked_app_cannot_mend_a_name_clash`
- **How it showed:** The failure advised a rename, which the lock refused.
- **Cause:** The lock had no exception.
- **Fix:** While a database's upgrade has failed, an admin token that names no version may run DDL on it. Apps' and
  databases' tokens may not.
- **Data that it reached:** Such databases can now be mended.
- **Cost:** None.
- **Test:** The case.
