# Text that was cast shifted the other way at a time zone

Found by the tester of the analysts' fixes.

**How it showed.** `'2026-01-01 12:00'::text AT TIME ZONE 'Asia/Tokyo'` gave 21:00, and a column with that text 03:00.

**Cause.** Any constant was taken for a bare literal, which PostgreSQL reads as an instant.

**Fix.** Only a literal with no type is.

**Test.** `text_at_a_time_zone_is_shifted_alike_wherever_it_comes_from`.
