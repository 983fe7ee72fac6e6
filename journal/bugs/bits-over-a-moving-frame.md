# `bit_or` and `bit_and` failed over a frame that moves

- **Found by:** the tester of clients.
- **How it showed:** "Aggregate can not be used as a sliding accumulator".
- **Cause:** DataFusion's own can't take a row out of a frame.
- **Fix:** There they keep the frame's values, as the statistical functions do.
- **Data that it reached:** None is stored.
- **Test:** `stop_bit_or_fails_over_a_moving_frame`.
- **What that broke,** found by the tester of the fixes of SQL across databases (`stop_bits_over_a_long_frame_take_minutes`): Each row sorted its whole frame again,
  and a cancel couldn't stop that. `repeatable/bits.rs` now counts each bit instead.
