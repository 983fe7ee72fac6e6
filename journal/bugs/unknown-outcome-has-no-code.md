# The command line gave no code for an unknown outcome

- **Found by:** the review of 0.3.0.
- **How it showed:** After a broken connection or a balancer's 502, a script could not tell that a write may have been
  applied.
- **Cases:** `promise_command_gives_no_code_for_unknown_outcome`.
- **Cause:** The failure was replaced by advice, without its code.
- **Fix:** Both end in `OUTCOME_UNKNOWN`, as does a reply that breaks off.
- **Data that it reached:** None.
- **Cost:** None.
- **Tests:** The case.
