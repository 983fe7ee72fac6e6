# `ORDER BY` took the first of two items with one name

- **Found by:** the tester of the fixes of clients and SQL.
- **How it showed:** `SELECT price::text, price … ORDER BY price` sorted by the text. PostgreSQL refuses the name, and SQLite sorts by the column.
- **Cause:** `sql/sort_keys.rs` never looked for a second item of the name. `06d1571b` had brought that from the Postgres port to HTTP.
- **Fix:** A name that different items have, or that a star gives too, is left to mean the alias or the column.
- **Still open:** The statement's text doesn't say whether `j.*` gives a column that the cast names with no table, so the cast is still taken
  (`wrong_order_by_a_column_of_a_tables_star_sorts_by_its_cast`, which is expected to fail).
- **Data that it reached:** None is stored. Ask again.
- **Test:** `wrong_order_by_a_selected_column_sorts_by_an_earlier_cast`.
