# A view of the schema missed own tables in a wide app

**Found by** an independent tester, a model. **Case:** `statements/wrong_view_of_the_schema_misses_own_tables_in_a_wide_app`,
which is also the test.

**Cause.** Only a request's own text was searched for `pragma_`, `sqlite_` and `dbstat`, before it got a connection without the
own tables.

**Fix.** Views and triggers are searched too.

**Cost.** In a wide app with such a view or trigger, databases with own tables share no connections.
