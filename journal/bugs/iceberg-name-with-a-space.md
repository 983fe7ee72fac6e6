# Java's Iceberg client couldn't load a table with a space in its name

- **Found by:** the tester of connectors.
- **How it showed:** It asks for `work orders` as `work+orders`.
- **Cases:** None.
- **Cause:** The client encodes a path as a form.
- **Fix:** A plus is read as a space if no table has the name. If both tables exist, the name with the plus is refused.
- **Data that it reached:** None is stored. Ask again.
- **Cost:** A table `a+b` can't be loaded while there is one named `a b`.
- **Tests:** `analysts::iceberg_reads_a_plus_as_a_space_unless_both_tables_exist`.
