# An inner join could not select a BOOLEAN column

Found by the tester of clients. Cases: `stop_join_cannot_select_a_boolean_column`.

**How it showed.** The query failed with "Schema field unallowed change".

**Cause.** A note on the field says that it is a `BOOLEAN`, and the projection that ends a reordered join left it out.

**Fix.** That projection keeps the notes.

**Tests.** The case, and `a_boolean_column_goes_wherever_one_of_integers_does`.
