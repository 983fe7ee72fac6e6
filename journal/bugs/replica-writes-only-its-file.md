# A libSQL replica wrote only its file

**Found by** an independent tester of 0.4.0, which was a model.

**How it showed.** A script with a `PRAGMA` or `ANALYZE` succeeded and never reached the home. Later syncs failed with `WalConflict`, as they did after `PRAGMA optimize`.

**Cause.** The client runs a script locally if its parser doesn't class one of the statements, and sends nothing.

**Fix.** A replica's first page has the write version 3, so SQLite only reads the file. Frames are added below that check. The script now fails at its first write.

**Cost.** The error is SQLite's "attempt to write a readonly database". A write with `offline: true` gets it too, so its test in `sync.test.js` now sends the raw push itself.
A copy of the file is read-only until `VACUUM INTO` has made another.

**Test.** `loss_replicas_script_with_a_pragma_never_reaches_the_home`. Twenty ordinary statements gave the same results before and after, in both clients.

**Passed over.** Triggers could give better words, but would not stop DDL or `ANALYZE`, and would show in the schema.

A tester judged the raw push a weaker test, so `promise_offline_write_of_an_old_replica_is_refused_by_name` has the real client send it. It needs 0.4.0.

**Still open.** Python's `Connection.executescript` drops every error, this one too, and the client sends nothing of such a script. `loss_replicas_script_with_a_pragma_still_vanishes` is marked.

**The pair.** One replica ran such a script and another ran none. Each then committed, synced, wrote a row and synced. Their requests were the same bytes, apart from batons, names and generations.
So no reply can tell the first alone. The file is the server's only other means. If it is read-only, the script leaves no trace. If it is writable, as in 0.4.0, the same run failed at a later write's sync with
`WalConflict`, after that write had been sent, and the file read rows that the home never had.
