# A token made in a lost time read all the past

- **Found by:** the tester of the operator's tools.
- **How it showed:** After the store was put back and reseeded, a token without `--history` that was made since the backup read
  any earlier record or snapshot.
- **Cases:** `leak_token_made_in_a_lost_time_reads_all_the_past`.
- **Cause:** `PAST_RETENTION` for the token's time was taken to mean that all retained states are later. A lost time has that
  code too, and a lake that lagged keeps states from before its oldest time.
- **Fix:** The state's next record decides. It must be later than the token, and than the end of any loss that the token was
  made in. The other places that catch this code fall back to reading more, and grant nothing.
- **Data that it reached:** None is changed.
- **Cost:** Such a token is refused the last state before the loss if a reseed replaced it, though it may have lasted long enough.
- **Tests:** The case.
