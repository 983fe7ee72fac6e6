# Moves on narrow links held up requests

**Found by** the tester of the fixes, a model, in the fixes that let moves end under steady writes and go round a cut link.

## A busy database was sealed for over 30 s

- **How it showed:** At 2 Mbit/s, with a database that was written faster than that.
- **Cause:** The seal counted the pages that were left to send, but not the records.
- **Fix:** It counts both. That alone would only make each round longer than the last, so from its second round on a database may
  write half as much as its target takes, beyond a quarter of a parcel. Its other writes wait their turn, as they do for a slow lake.
- **Not taken:** Failing such a move, since an evacuation could then never take a busy database.
- **Cost and limits:** A write goes through every 5 s whatever its size, and none waits for a target that is busy or silent. So a database whose single
  writes each need over 5 s of the link is still sealed for as long as the rest takes. That comes once two rounds have lost ground, since
  twelve such rounds would multiply the rest. `a_database_whose_single_writes_outrun_its_link_moves_without_a_long_seal` checks that it moves, and is expected to fail on the seal.
- **Tests:** `a_database_that_is_written_faster_than_its_link_carries_is_not_sealed_for_long`, which saw 114 s of silence without the fix, and the case
  `stop_move_over_a_narrow_link_seals_a_busy_database_for_over_30_s`.

## A move round a cut link held up other databases

- **How it showed:** At 10 Mbit/s, a write to a database that was not moving was refused.
- **Cause:** A detour had one connection, for pages and calls alike.
- **Fix:** Pages get a second tunnel. It greets as the first does, so a go-between or a target of 0.4.0 takes it.
- **Test:** The case `stop_move_round_a_cut_link_blocks_other_databases_requests`.
