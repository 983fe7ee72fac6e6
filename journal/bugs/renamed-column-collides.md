# A table with the columns `_time` and `_time_2` couldn't be read by analysts

Found by the tester of the manual's caveats. Cases: `analysts/stop_column_named_time_2_makes_a_table_unreadable`.

**How it showed.** Every query of the table failed with a duplicate name.

**Cause.** A column with one of Tidewater's names gets its id added, and nothing checked that the new name was free.

**Fix.** The id is added again until the name is free.

**Data.** Nothing stored was wrong.

**Cost.** None.

**Tests.** The case.
