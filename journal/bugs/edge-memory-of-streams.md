# What streams keep was counted against no budget

Found by the review of 0.3.0. Cases: `load/stop_reused_sql_fills_edge_memory`, `load/stop_stored_sql_fills_edge_memory`,
`load/stop_idle_websockets_keep_their_largest_message`, `load/stop_small_cursors_fill_edge_memory`.

**How it showed.** Each of these took an edge far past the bound in the manual.

**Cause.** Only bodies and replies of over 32 KiB were counted. A stored text was counted once however often it was
used. A WebSocket's stored texts, waiting requests, small cursors and buffers weren't counted at all.

**Fix.** An HTTP request counts each use of a stored text. A WebSocket counts all that it keeps in the claim of its
unread replies, so it is closed with 1013 if its database is the heaviest when memory is short. The library's buffers
can't be shrunk, so they count at their largest.

**Data.** Nothing stored changes.

**Cost.** An idle WebSocket that once sent a large message may be closed when memory is short.

**Tests.** The cases.

**Failed attempts.** The first version left out the errors that a cursor holds, as the tester of fixes showed
(`load/stop_cursors_of_errors_fill_edge_memory`).
