# A series hid a column named value

Found by the tester of clients. Case: `wrong_series_hides_a_column_named_value`.

**How it showed.** In a statement with the word `value`, a series' column had that name. It hid an outer table's, and lost its
own.

**Cause.** The word alone chose between PostgreSQL's name and SQLite's.

**Fix.** The statement is planned with PostgreSQL's name, and with SQLite's only if that fails.

**Data and cost.** Nothing stored was wrong. Such a statement may be planned twice.

**Tests.** The case.
