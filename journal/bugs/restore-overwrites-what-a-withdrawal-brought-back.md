# A restore overwrote a column that a withdrawal had brought back

- **How it showed:** A withdrawn version had given a column's name to a new one. A restore from its stage was refused, and its advice,
  `--without-release`, wrote the new column's values over the old one's.
- **Cause:** A restore takes a column that appears under a used name for one that was made again. So it took the old column, as the withdrawal brought it back.
- **Fix:** A withdrawal makes no column or table. Such a restore needs no option.
- **Data that it reached:** None. No published version had withdrawals.
- **Test:** `loss_restore_from_a_stage_overwrites_what_a_withdrawal_brought_back`.
