# An `UPDATE` turned Python's `lastrowid` to 0

**Found by** the tester of clients. **Case:** `wrong_last_inserted_id_is_zero_after_an_update`.

**Cause.** The reply to any statement that changed rows had the session's last rowid. Python's and Rust's clients open a new
session after each commit, where that is 0, and keep their own value only until a reply has another.

**Fix.** Only an `INSERT` or a `REPLACE` reports it, as in libsql-server, and not if it inserted nothing in a new session.

**Cost.** The field is null after an `UPDATE` or a `DELETE`. `last_insert_rowid()` still gives it. **Test.** The case.
