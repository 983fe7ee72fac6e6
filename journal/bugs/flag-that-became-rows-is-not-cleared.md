# Older clients keep a flag whose row a newer client has deleted

- **Found by:** a tester of the fixes for 0.5.0, which was a model
- **How it showed:** `is_admin` had become rows of `roles`, with no trigger for their delete. A newer client revoked the role, and an older client's save gave it back.
- **Cause:** Publishing asked for a way back for deletes only if the original's whole table was dropped.
- **Fix:** It also asks if the original's update trigger deletes the copy's rows, since a missing row then stands for a value (`lens/unreturned.rs`).
- **Considered and dropped:** Asking for every column that became rows would refuse lookup tables and histories, whose rows nobody deletes to change a value.
- **Cost:** Such a release needs one more trigger.
- **Tests:** `a_column_may_move_into_a_child_table`, and the case `loss_flag_that_becomes_rows_is_accepted_with_no_trigger_for_their_delete`.
