# `bit_or` and `bit_and` failed over a frame that moves

- **Found by:** the tester of clients.
- **How it showed:** "Aggregate can not be used as a sliding accumulator".
- **Cause:** DataFusion's own can't take a row out of a frame.
- **Fix:** There they keep the frame's values, as the statistical functions do.
- **Data that it reached:** None is stored.
- **Test:** `stop_bit_or_fails_over_a_moving_frame`.
