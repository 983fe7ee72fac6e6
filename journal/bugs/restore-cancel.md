# A cancel of a restore said what the home had not decided

**Found by:** the testers of releases and of requests.

**How it showed:** A restore that was cancelled for good ran on another lake node, or after the buffer had drained. A
cancel denied a restore that had been applied. A repeat under a used id listed changes that it never made.

**Cause:** A lake node answered a cancel from its memory. A home keeps no reply while it refuses writes, and the
cancel took its failed `COMMIT` for a kept one. A repeat took the first commit's reply for its own.

**Fix:** Every cancel goes to the home, and counts only if a write that changes no row is taken with it. A commit
whose record is no later than the transaction's start is an earlier one's, and the restore is refused with `CONFLICT`.

**Data that it has reached:** A restore that ran against a cancel is in the history, and can be undone.

**Cost:** Each cancel makes a record, and fails while the buffer is full. An id that 0.3.0 used gets `CONFLICT` for a
day.

**Test:** `loss_cancelled_restore_is_applied_by_another_node`, `promise_cancel_is_forgotten_while_the_buffer_is_full`,
`wrong_cancel_of_a_repeat_denies_an_applied_restore` and `wrong_repeated_restore_reports_changes_it_did_not_make`.

The first of those cases waited for the cancel's answer while its own transaction held the database. A cancel that
the home logs can't be answered before that ends, so the project's copy waits afterwards. It now also demands that the
cancel wins.

A cancel's record at first counted as a write since the preview (`a_cancel_leaves_a_preview_good`).
