# A stopping edge said that a cursor's batch had not run

Found by the tester of requests. Cases: `clients/wrong_stopping_edge_disowns_a_cursors_batch`.

**How it showed.** The client sent the batch again, as close code 1012 tells it to, and paid twice.

**Cause.** A batch runs when its cursor is opened, but only fetches tell the result. The edge took a connection with no
call and no transaction for idle.

**Fix.** An unread cursor keeps the connection open as a transaction does, for up to 6 s. After that the close code is
1001, which promises nothing.

**Data.** Nothing stored changes.

**Cost.** None.

**Tests.** The case.
