# The serverless driver commits the rest of a lost transaction after a minute

**Found by** a tester of this round's fixes, which was a model.

**How it showed.** One request of a transaction got a 502. If the program then paused for a minute, or reached an edge whose clock was a minute fast, its later statements each committed.

**Cause.** The URL that marks a [forgotten transaction](serverless-driver-forgets.md) had the time at which it was forgotten, and the mark ended a minute later. That was for programs whose
`ROLLBACK` never arrives.

**Fix.** No time ends the mark. Only `ROLLBACK`, `COMMIT` or `BEGIN` does. Going by the cluster's time was dropped, as it leaves the program that pauses. That program, and one whose `ROLLBACK`
was lost on its way, send the same requests.

**Cost.** If a connection's `ROLLBACK` is lost too, its statements fail until it sends one of those three. Their error says so.

**Tests.** `wrong_serverless_commits_the_rest_of_a_lost_transaction_at_an_edge_with_a_fast_clock`, `no_time_ends_a_forgotten_transaction`, and one in `faults.test.js`.
