# A dropped generated column fails the newest version's writes

- **Found by:** an independent tester, which was a model
- **How it showed:** The column read JSON from another. Once it was dropped, inserts of plain text there still got "malformed JSON".
- **Cause:** The formula stays in storage for older versions, and SQLite computes it for every write. Retiring those versions ends that.
- **Fix:** From the release that drops it, the stored formula reads NULL from each value that it parses, if that is no JSON. Up to 0.5.0 that covered only bare columns. It is part of the plan, so
  nodes of 0.4.0 and replays agree. A withdrawal brings the strict formula back, and lists the databases whose rows no longer fit it.
- **Not taken:** Refusing such a drop would stop apps that go on storing JSON. Skipping the formula for newer clients would fail older clients' reads of
  the whole table. Changing it only in lenses would let in rows that fail the next upgrade.
- **Cost:** Such a drop writes the table.
- **Still open:** SQL can't catch an error, so a formula that fails in another way still fails the write, as does one that 0.4.0 dropped.
- **Tests:** `stop_dropped_generated_column_fails_the_newest_versions_writes` and `a_dropped_formula_reads_null_from_what_is_no_json`.
  `stop_dropped_formula_on_nested_json_fails_newer_writes` has a value that the formula computes.
