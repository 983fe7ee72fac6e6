# Iceberg gave NULL for a value, and said nothing

- **Found by:** testers of 0.5.0, which were models.
- **How it showed:** A sum left out 1.5 in an `INTEGER`, and an integer past 2^53 in a `NUMERIC`. DuckDB's open transaction read NULL for a column that had become a time.
  Nothing named a region that was cut off.
- **Cause:** A typed column kept its name while it had NULL for misfits. An earlier snapshot was listed under today's fields.
- **Fix:** Such a column is called `NAME_fitting` while a live row doesn't fit, also if it is retyped. An earlier snapshot's path has the id of the schema that the client was given, and
  is refused if its own differs. Stale regions are in the table's properties.
- **Not taken:** The nearest double for a large integer, which would round it in silence. Noting the schema in the client's series, which doesn't know a table's misfits.
- **Cost:** One workspace's misfit fails every Iceberg query that names the column. Ordinary readers don't look at properties.
- **Also:** Each footer cost a whole appendix, once a cache of 64 MiB had lost it. An appendix's end, length and misfits are now cached apart from its columns. That was not measured.
- **Tests:** `wrong_iceberg_sum_leaves_out_a_value_that_does_not_fit`, `wrong_iceberg_has_null_for_a_large_integer_that_fits_its_numeric`,
  `wrong_duckdbs_iceberg_transaction_reads_null_for_a_column_that_became_a_time`, `wrong_iceberg_is_silent_while_it_lacks_a_cut_off_regions_writes`.
