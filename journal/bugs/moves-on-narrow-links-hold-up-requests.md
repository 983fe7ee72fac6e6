# Moves on narrow links held up requests

**Found by** the tester of the fixes, a model, in the fixes that let moves end under steady writes and go round a cut link.

## A busy database was sealed for over 30 s

- **How it showed:** At 2 Mbit/s, with a database that was written faster than that.
- **Cause:** The seal counted the pages that were left to send, but not the records.
- **Fix:** It counts both. That alone would only make each round longer than the last, so from its second round on a database may
  write half as much as its target takes, beyond a quarter of a parcel. Its other writes wait their turn, as they do for a slow lake.
- **Not taken:** Failing such a move, since an evacuation could then never take a busy database.
- **Single writes that outrun the link:** The first fix let a write through every 5 s, whatever its size. A database whose writes each needed longer than that
  lost ground, and was then sealed, reads too, for as long as the rest took. Deleting that rule is not enough, since each round still lets one write through, and the seal
  must carry it. So once one or two writes have kept a round from gaining, the next round takes none, and a write that is waiting gives its lock to the seal.
  On a link of one parcel in 7 s, the longest read now takes 7 s, and 15 writes go through in the 223 s of the move.
- **Cost and limits:** Such a database's writes are refused while its last writes cross the link. They can't all be taken if the move is to end. So
  `a_database_whose_single_writes_outrun_its_link_moves_without_a_long_seal` now times reads too, and is still expected to fail on writes. No write waits for a target that is busy or silent.
- **Tests:** `a_database_that_is_written_faster_than_its_link_carries_is_not_sealed_for_long`, which saw 114 s of silence without the fix, and the case
  `stop_move_over_a_narrow_link_seals_a_busy_database_for_over_30_s`.

## A move round a cut link held up other databases

- **How it showed:** At 10 Mbit/s, a write to a database that was not moving was refused.
- **Cause:** A detour had one connection, for pages and calls alike.
- **Fix:** Pages get a second tunnel. It greets as the first does, so a go-between or a target of 0.4.0 takes it.
- **Test:** The case `stop_move_round_a_cut_link_blocks_other_databases_requests`.
