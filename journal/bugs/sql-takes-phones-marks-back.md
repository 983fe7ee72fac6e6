# SQL could take phones' marks back, so a write was applied twice

**Found by** testers of 0.5.0, which were models.

**How it showed.** A tool that loaded every table again with `INSERT OR REPLACE` lowered a mark.

**Cause.** The guard let all inserts into `tidewater_sync_writers` through, since pushes use them.

**Fix.** Only sync's own two statements can be prepared with a write to that table, and they run only in a session that sync has made. No other table or view can take its name. Sessions are signed, and no pragma sets this one's flag.

**Tried and dropped.** A check when preparing is not enough, since prepared statements serve later requests. A new field in the request would have been sent only by nodes that had heard of the finalizing, so pushes would have failed for a moment.

**Cost.** A dump that has the table loads only as an import. Until cluster version 5, a client can still send sync's exact statements.

**Tests.** `loss_replace_into_the_marks_applies_a_phones_write_twice`, and `files.test.js`.
