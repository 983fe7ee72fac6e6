# A column named `__tw_width` merged rows in a copy

Found by the tester of the operator's tools. Case: `loss_import_merges_rows_of_a_table_with_a_column_named_tw_width`.

**How it showed.** The rows (2, 20) and (3, 30) of a `WITHOUT ROWID` table were imported as (20, 30). Forks, restores and reseeds read rows in the same way.

**Cause.** A query of a table with 2,000 columns gives each row in halves, and the reader knew such a query by its first column's name.

**Fix.** It goes by the query's own opening, where a user's names are always quoted.

**Data that it reached.** Such a copy is wrong, and its source unharmed. Make it again.
