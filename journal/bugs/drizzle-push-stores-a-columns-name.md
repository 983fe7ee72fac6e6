# `drizzle-kit push` filled a new column with its own name

- **Found by:** an independent tester, which was a model.
- **How it showed:** A push that rebuilt a table and added `urgent` said "Changes applied", and every row had `'urgent'`.
- **Cause:** The tool selects the new column from the old table, in double quotes. libSQL refuses that, and SQLite takes it for text. Only publishing had a guard.
- **Fix:** A home refuses that tool's copy, in just the form that it writes, if the old table lacks one of its columns. Turning such text off
  for every statement was rejected, since it would stop SQL that stock SQLite runs (T5).
- **Test:** `wrong_drizzle_push_fills_a_new_column_with_its_own_name`, which failed before.
- **The fix's tester** found that it stopped `migrate` on every new database, whose tables are empty. It now refuses only a copy of some row
  (`stop_drizzle_migrations_that_worked_fail_on_every_new_database`).

## A prepared statement passed by the refusal

An independent tester, which was a model, found that the refusal ran only when a statement was prepared. Since it had come to go by the table's rows, an empty database left the
statement prepared for the next of its schema, and 20 of 60 tenants were spoilt. It now runs each time, which costs other statements one comparison of a prefix.
The test is `loss_drizzles_copy_stores_a_name_after_an_empty_database_ran_it`.

## A comment hid the copy

An independent tester, which was a model, split a migration file at its semicolons. Each statement then starts with the tool's `--> statement-breakpoint`, and the refusal, which compared text, missed the copy.
It now compares tokens, so comments, white space and the case of keywords don't count. That costs other statements one search for the new table's prefix.
The test is `loss_drizzles_copy_after_its_breakpoint_comment_stores_a_name`, which failed before.

## A copy with a join was refused

Going by tokens, the refusal took in a hand-written copy whose new column came from a joined table. An independent tester, which was a model, found that. The statement must now end at the old table's name, as the tool's does.
Nobody has tried this independently. The test is `stop_hand_written_copy_with_a_join_is_refused`.
