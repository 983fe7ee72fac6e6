# The audit trail kept a restore's SQL

- **Found by:** an independent tester, which was a model.
- **How it showed:** Its literals outlasted an erasure.
- **Cause:** A restore's reply has its statements under `schema`, which was kept like any small field.
- **Fix:** That field is never kept.
- **Cost and limits:** Entries that were written before keep it until they expire.
- **Tests:** `leak_audit_trail_keeps_a_restores_sql_past_an_erasure`.
