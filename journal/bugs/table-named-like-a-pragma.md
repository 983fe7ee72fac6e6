# A table named like a pragma's function stopped copies

**Found by:** the tester of the operator's tools.

**Cause:** A table such as `pragma_table_list` hides SQLite's function of that name, by which copies read a file's schema.

**Fix:** They name it in the schema `temp`, which has no such table.

**Data that it has reached:** None. **Cost:** None.

**Test:** `tables_named_like_pragmas_are_copied_and_restored`.
