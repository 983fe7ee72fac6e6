# `ORDER BY` took the first of two items with one name

- **Found by:** the tester of the fixes of clients and SQL.
- **How it showed:** `SELECT price::text, price … ORDER BY price` sorted by the text. PostgreSQL refuses the name, and SQLite sorts by the column.
- **Cause:** `sql/sort_keys.rs` never looked for a second item of the name. `06d1571b` had brought that from the Postgres port to HTTP.
- **Fix:** A name that different items have, or that a star gives too, is left to mean the alias or the column.
- **The same for `j.*`:** The statement's text doesn't say whether a star gives a column of that name, so `price::text, j.*` still sorted by the cast, and so did
  `abs(price), *` beside a column `abs`. The key now lists each star's column and then the item, and the binder takes the first that exists. The first attempt
  forgot `EXCLUDE` and `REPLACE`, and refused queries that had worked. In a subquery, a function beside a star's column of its name is refused, as in PostgreSQL.
- **Data that it reached:** None is stored. Ask again.
- **Tests:** `wrong_order_by_a_selected_column_sorts_by_an_earlier_cast`, `wrong_order_by_a_column_of_a_tables_star_sorts_by_its_cast`.
- **What that broke,** found by the tester of the fixes of SQL across databases (`wrong_order_by_an_items_name_takes_an_outer_querys_column`): In a subquery the item has its name as an alias,
  and `hide_aliases` treated the key's label as any name in an expression, for which an outer query's column comes first. The label now always means the item.
