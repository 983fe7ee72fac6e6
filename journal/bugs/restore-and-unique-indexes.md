# A unique index that was dropped or made since failed a restore

**Found by:** the testers of the core and of the operator's tools.

**How it showed:** `UNIQUE constraint failed`, though the moment had no duplicate.

**Cause:** The moment's indexes were made over today's rows. `--only-deleted` tried rows against the moment's indexes.

**Fix:** Indexes are made after the rows are back. Deleted rows are tried against today's indexes, and each other.

**Data that it has reached:** Nothing was changed.

**Cost:** None.

**Test:** `stop_restore_cannot_bring_back_a_unique_index` and `stop_only_deleted_fails_on_a_newer_unique_index`.
