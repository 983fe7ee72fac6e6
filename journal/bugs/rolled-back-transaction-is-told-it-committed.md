# A transaction that was rolled back was told that it had committed

- **Found by:** the tester of the core
- **Cases:** `wrong_rolled_back_transaction_is_told_it_committed`
- **How it showed:** After the reply to `ROLLBACK; INSERT …` was lost, the client's next request was told not to run the
  transaction again.
- **Cause:** A request marked the transaction that it named if it wrote anything at all.
- **Fix:** The mark says whether the transaction's own writes were among those. If not, the error says so. It is still
  `OUTCOME_UNKNOWN`, since `CONFLICT` would have the client repeat the later writes too.
- **Data that it reached:** Marks last a day.
- **Cost:** None.
- **Test:** The case.
