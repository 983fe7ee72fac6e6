# `CREATE TABLE AS` gave a retyped column no type

- **Found by:** an independent tester, which was a model
- **How it showed:** `zip = 10115` found a row in the table and not in its copy.
- **Cause:** A retyped column is stored with no affinity, and SQLite took that for the new column.
- **Fix:** The new column gets the client's type.
- **Left:** A temporary table is made as before, since a migration that makes one must replay as it ran. Clients can make none.
- **Tests:** `wrong_copy_of_a_table_loses_its_types_after_a_withdrawn_retype`.
