# A dropped generated column fails the newest version's writes

- **Found by:** an independent tester, which was a model
- **How it showed:** The column read JSON from another. Once it was dropped, inserts of plain text there still got "malformed JSON".
- **Cause:** The formula stays in storage for older versions, and SQLite computes it for every write. Retiring those versions ends that.
- **Open:** No fix was built. Refusing such a drop would stop apps that go on storing JSON. Skipping the formula for newer clients would fail older
  clients' reads of the whole table instead.
- **Tests:** `stop_dropped_generated_column_fails_the_newest_versions_writes`, which is expected to fail.
