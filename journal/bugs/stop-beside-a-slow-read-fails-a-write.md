# A clean stop beside a slow read failed a later write

**Found by** an independent tester, a model, in a fix that was never released. **Case:**
`homes/promise_clean_stop_beside_a_slow_read_fails_a_later_write`, which rests on timing. **Tests:** `a_stop_waits_for_no_slow_read`
and `a_slow_write_is_stopped_and_sent_on_when_its_term_ends`.

**Cause.** Any slow request kept a stopping edge leading for 22 s. And SQL ran on after its term had ended, so the edge exited
without having answered.

**Fix.** Only writes delay the handover. The end of a term stops its SQL, so the caller goes to the next leader at once.

**Cost.** A long read starts anew 5 s into a stop, with the rest of its time.

**Still open**, by reading. A statement that begins while the edge waits for an earlier write may be cut off by the handover. If it needs over
15 s, the rest of its time may be too short, and it fails unapplied. Handing over sooner would fail the earlier write instead.
