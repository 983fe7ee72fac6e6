# One crash became many

**Found by** the review of 0.3.0. **Cases:** `stop_one_deep_read_kills_edges`, `stop_release_crashes_edges_for_good`.

**Cause.** Any panic stopped the node. A read whose leader died was sent on to each next leader, and an upgrade that crashed
one edge was run by the next, and again after every restart.

**Fix.** The crashes that those cases borrow are [fixed](sqlite-stack-overflow.md) [too](name-not-utf8.md). For the
next one:

- A panic during a call of the engine, or in a callback from SQLite, fails that request or upgrade and closes its connection.
- A thread notes the database, and the statement's hash or the version, of what it runs. On a fault or an abort of its own, a
  signal handler adds that to the file `crashes`. After a restart the node refuses that work, and `status` names it. A kill, a
  power cut or another process's signal adds nothing. A line holds only for the release that wrote it.
- SQL is sent to a second leader if the first vanishes, and never to a third.

Each node learns for itself, so such work can still stop each edge once.

**Cost.** A hash of each statement's text. A request that two failovers overtake fails, where it used to go on.

**Tests.** `crates/tidewater/tests/cluster/limits/crashes.rs`, with the planted bug `crash-on-request`;
`failures::a_panic_in_a_callback_or_outside_one_fails_only_its_request` in the engine's suite; and
`a_request_that_two_leaders_vanish_over_goes_to_no_third` in the router's.
