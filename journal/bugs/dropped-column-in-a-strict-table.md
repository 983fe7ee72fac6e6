# A dropped column kept its table from becoming `STRICT`

- **Found by:** the seeded test of releases, `promise_every_reader_agrees_after_random_releases`
- **How it showed:** A release that SQLite runs was refused with "missing datatype for `__hidden__t1_c7`".
- **Cause:** A column that only older versions know kept its type in the `STRICT` table. That type may be none that such
  a table allows, and its values need not fit it.
- **Fix:** It is stored as `ANY`, and converted for older clients as a retyped column is. A generated one's expression
  converts its result. The first fix left those out, as the tester of fixes found.
- **Data that it reached:** None.
- **Cost:** None. The table is written again in any case.
- **Test:** `retypes::a_dropped_column_keeps_its_values_and_its_type_when_its_table_becomes_strict`.
