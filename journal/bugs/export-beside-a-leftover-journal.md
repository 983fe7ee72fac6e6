# An export took on the pages of an earlier file's `-wal`

Found by the tester of the operator's tools. Cases: `past/wrong_export_beside_a_leftover_wal_shows_old_rows`.

**How it showed.** SQLite showed the earlier file's rows in the new export.

**Cause.** Only the file's own name was checked.

**Fix.** The export is refused while a `-wal` or `-journal` of its name exists.

**Data.** Export again.

**Cost.** None.

**Tests.** The case.
