# The test of a pile of calls races with its socket

- **Found by:** a run of the tests on a busy machine
- **How it showed:** `raft_passes_a_pile_of_middling_ones` failed in 5 runs of 100, as its heartbeat got no answer.
- **Cause:** The test's link stalls any connection after 4 MiB. Raft's connection takes clients' calls for as long as
  its socket does, and Linux buffers up to 4 MiB. So the link sometimes stalled Raft's own connection. We read this
  from the code, and did not trace a failing run.
- **Fix:** The link now stalls after 16 MiB, and the pile is four times as large. The assertions are the same.
- **Tests:** That test then passed 200 runs of 200 on the same busy machine.
