# A rollout didn't stop once its accepted failures had been mended

- **Found by:** an independent tester, which was a model
- **How it showed:** Four failures were accepted and mended. Four new ones then didn't stop the rollout.
- **Cause:** Further failures were the total less those accepted, and the total falls with each mend.
- **Fix:** Each member of a group notes the databases that fail after the last resumption, and the status counts those that still do.
- **Cost:** A field of the status, from cluster version 3.
- **Left:** The notes are in memory. For a failure that a restart or a move takes out of them, the old subtraction applies.
- **Tests:** `promise_rollout_does_not_stop_once_accepted_failures_are_mended`.
