# A read after a `COMMIT` missed a release

- **Found by:** the tester of the core
- **Cases:** `wrong_read_after_a_commit_misses_the_release`
- **How it showed:** After publishing had returned, `COMMIT; SELECT` in one request read rows that the release deletes.
- **Cause:** Once the open transaction had ended, only writes asked whether an upgrade was due.
- **Fix:** If the client names no version, any statement after that end refuses the whole request, as a write does.
  Failing only the read might make the client repeat a transaction that has committed.
- **Data that it reached:** None.
- **Cost:** Such a request gets `CONFLICT`, and its transaction must run again.
- **Test:** The case.
