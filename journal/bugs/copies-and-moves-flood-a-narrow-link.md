# Copies and moves flooded a narrow link

- **Found by:** Independent testers, which were models.
- **How it showed:** A move of 50 MB failed at 10 Mbit/s, and a copy sent 1,048 MB for 150 MB.
- **Cause:** Both sent again, on a timer, what was still queued.
- **Fix:** A small call follows each chunk or offer on its connection, and the timer starts once that is answered or the connection falls silent. In one run each, the copy sent 147 MiB for 142, and the move 45 MiB.
- **Cost and limits:** One call for each. A paused target is noticed a second later. Repairs still ask again on a timer, and a move still queues up to 21 MiB for each pair of groups.
- **Tests:** `a_move_over_a_narrow_link_sends_each_parcel_once`, `a_copy_over_a_narrow_link_sends_each_chunk_once`, and the two cases on a narrow link in `overload`.
