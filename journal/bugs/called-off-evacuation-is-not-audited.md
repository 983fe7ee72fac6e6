# An evacuation that was called off left the audit trail

- **Found by:** the tester of the operator's tools.
- **How it showed:** The waiting call got `CONFLICT`, which means that nothing was applied, though databases had moved.
- **Cases:** `promise_evacuation_that_was_called_off_is_not_audited`.
- **Fix:** It gets `OUTCOME_UNKNOWN`, as does a `reopen` that an evacuation overtakes.
- **Data that it reached:** Entries that were dropped are gone.
- **Cost:** None.
- **Test:** The case.
