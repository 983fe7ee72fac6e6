# A large restore blames its home for a full buffer (open)

**Found by:** the tester of the core. Case: `promise_large_restore_blames_a_silent_home_for_a_full_buffer`, which is expected to fail.

**How it shows:** A large restore that a nearly full buffer refuses gets `CONFLICT`, and "the home stopped answering". Nothing changes.

**Cause:** The restore takes each such refusal for a lost reply.

**Tried:** Nothing yet.
