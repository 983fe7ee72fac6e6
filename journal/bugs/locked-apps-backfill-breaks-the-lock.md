# A locked app's migration stores values that the lock forbids

- **Found by:** a tester of 0.5.0, which was a model
- **How it showed:** `cents = price * 100` stored 1998.9999999999998 in an `INTEGER`, and analysts' queries were then refused.
- **Cause:** Only clients' changes were tested against the lock.
- **Fix:** For releases from cluster version 5 on, an upgrade counts the forbidden values in each column that its migration writes, before and after, and fails if there are more (`upgrade/lock.rs`).
  Publishing refuses such a seed or default.
- **Tried and dropped:** Testing each change, as for a client, would fail a rebuild that carries a value from before the lock, and a file that rounds in a second statement.
- **Wrong guesses:** That only a home needs the test. A version is tried on a copy, so a forbidden seed was published, and would have failed every new database.
- **Cost:** Two scans of each table that a locked app's migration writes.
- **Still open:** If the file also retypes the column, its old values count as forbidden already, and hide as many new ones.
- **Tests:** `promise_locked_apps_backfill_stores_values_that_break_the_lock` and `an_upgrade_fails_if_it_stores_what_the_lock_forbids`.

## A retype hid new values

A tester, which was a model, retyped a `REAL` column and computed it again in one file. All the old values counted as forbidden under the new type, so the count could not rise.
Counting them under the old type would fail a file that sets only some rows. So a column that the file sets must now have no forbidden value that it lacked before.
That takes a hash of each such value, up to 262,144 of them, past which only the count is compared. The tests are `versions/locks.rs` and
`promise_locked_apps_retype_hides_the_forbidden_values_that_it_computes`.
