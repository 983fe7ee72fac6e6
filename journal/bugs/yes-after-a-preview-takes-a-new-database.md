# `--yes` after a preview erased a new database of the name

- **Found by:** the developers, by reading the code.
- **How it showed:** The previewed database was deleted, its name was given out again, and a bare `--yes` destroyed the
  new one.
- **Cause:** Nothing recorded what a preview had shown.
- **Fix:** A preview leaves a note in the catalog. Once another database of the name has been previewed or erased, an
  erasure needs its id. The note is an unlisted row of the audit table, so it needs no new format and a reseed merges
  it.
- **Not taken:** Asking for the id whenever a name has had several databases. That would stop scripts that never
  preview.
- **Cost and limits:** A preview makes one write. Previews of 0.4.0 left no note, and notes past `audit_entries` are
  trimmed.
- **Tests:** `loss_yes_after_a_preview_takes_a_new_database_of_the_name`.
