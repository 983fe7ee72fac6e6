# A reseed kept a copy from before a move, or dropped one unasked

- **Found by:** the review of 0.3.0.
- **How it showed:** If the later home had lost its disks, the old copy's rows replaced the lake's. With the store put
  back too, a copy's writes were dropped without `--yes`.
- **Cases:** `loss_reseed_prefers_copy_that_had_moved_away`, `loss_reseed_discards_writes_without_yes`.
- **Cause:** Only groups' epochs were compared. Writes counted as discarded only if the lake had told the group that
  it was put back.
- **Fix:** A copy loses to a higher epoch that the lake has in another group. Any dropped copy whose last record the
  lake lacks needs consent, and the run checks that again at each step.
- **Data that it reached:** Rows that were replaced are in the past, for `db restore`. Dropped writes are gone.
- **Cost:** A script may be asked for `--yes` where the writes do exist elsewhere.
- **Tests:** The first case, and `a_reseed_asks_before_it_drops_a_copy_whose_writes_a_store_that_was_put_back_lacks`.
