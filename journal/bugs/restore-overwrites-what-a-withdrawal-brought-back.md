# A restore overwrote a column that a withdrawal had brought back

- **Found by:** an independent tester, which was a model
- **How it showed:** A withdrawn version had given a column's name to a new one. A restore from its stage was refused, and its advice,
  `--without-release`, wrote the new column's values over the old one's.
- **Cause:** A restore takes a column that appears under a used name for one that was made again. So it took the old column, as the withdrawal brought it back.
- **Fix:** A withdrawal makes no column or table. Such a restore needs no option.
- **Data that it reached:** Restore the same moment again.
- **Test:** `loss_restore_from_a_stage_overwrites_what_a_withdrawal_brought_back`.
