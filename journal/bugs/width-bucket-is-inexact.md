# `width_bucket` put a numeric on an edge in the bucket below

- **Found by:** the tester of clients.
- **How it showed:** `width_bucket(2.30, 0, 10, 100)` was 23, not 24 (`wrong_width_bucket_puts_exact_numerics_in_the_bucket_below`).
- **Cause:** It took only doubles.
- **Fix:** It has an exact form for numerics.
- **Data that it reached:** None is stored. Ask again.
- **Test:** Three forms of `width_bucket`, which the dialect's tests compare with PostgreSQL.
