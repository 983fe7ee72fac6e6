# A reseed that had changed the lake answered as if it had been refused

- **Found by:** the tester of the operator's tools.
- **How it showed:** It resumed the lake, and then got `UNAVAILABLE` for a silent edge. The audit trail dropped its entry.
- **Cases:** `promise_refused_reseed_is_applied_and_not_audited`.
- **Cause:** Each step's error was passed on as it was.
- **Fix:** From the first step that may change something, every failure is `OUTCOME_UNKNOWN`, as in a write-off.
- **Data that it reached:** Running the reseed again finishes it.
- **Cost:** None.
- **Test:** The case.
