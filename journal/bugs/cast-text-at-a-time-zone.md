# Text that was cast shifted the other way at a time zone

Found by the tester of the analysts' fixes.

**How it showed.** `'2026-01-01 12:00'::text AT TIME ZONE 'Asia/Tokyo'` gave 21:00, and a column with that text 03:00.

**Cause.** Any constant was taken for a bare literal, which PostgreSQL reads as an instant.

**Fix.** Only a literal with no type is.

**Test.** `text_at_a_time_zone_is_shifted_alike_wherever_it_comes_from`.

**A fix that failed.** It looked at the literal after the call had made it text, so bare literals changed too. The tester
of the fix found that (`wrong_literal_at_time_zone_is_shifted_the_other_way`). They now have an overload of their own.
