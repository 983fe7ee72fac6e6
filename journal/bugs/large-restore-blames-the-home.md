# A large restore blamed its home for a full buffer

**Found by:** the tester of the core. Case: `promise_large_restore_blames_a_silent_home_for_a_full_buffer`.

**How it showed:** A large restore that a nearly full buffer refused got `CONFLICT`, and "the home stopped answering". Nothing changed.

**Cause:** A commit that fails with a passing error counts as unanswered. Once the restore had made sure that none was applied, it dropped the error.

**Fix:** It gives its last commit's error. A commit that was refused is known not to be applied, so it uses up no id, and the code says to try again.
Only a restore whose own id had to be settled, after a commit with an unknown outcome, gets `CONFLICT`.
