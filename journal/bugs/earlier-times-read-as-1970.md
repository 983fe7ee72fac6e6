# After a change of unit, history dated earlier times in 1970

- **Found by:** a tester of 0.5.0, a model.
- **How it showed:** A release multiplied a column by 1,000 and stated milliseconds. Every earlier change then fell in January 1970.
- **Cause:** All rows were read in the newest unit.
- **Fix:** A row is read in its writer's unit. [The design](../revised-types.md#a-change-of-unit) has the options, and the rule for a number that makes no sense in it.
- **Cost:** A node loads each of an app's versions once, if it states any unit. Views and Iceberg know no writer, so they refuse a row in the old unit unless only that unit can read it.
- **Tests:** `wrong_times_that_were_written_in_seconds_read_as_1970_after_a_release_changes_the_unit`, `a_time_is_read_in_the_unit_of_its_writer`, and a tester's four against the first fix:
  `wrong_older_clients_edit_*`, `*_corrected_unit_*` and `wrong_staged_change_of_a_unit_*`.
