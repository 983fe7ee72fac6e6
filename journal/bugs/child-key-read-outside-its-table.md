# A child's rowid key was converted by stray bytes

Found by the tester of the fixes of clients and SQL. Case: `wrong_rowid_child_key_is_converted_by_stray_heap_bytes`.

**How it showed.** Where a child's foreign key was its `INTEGER PRIMARY KEY` and the parent's key was text, some tables refused
valid inserts or took orphans.

**Cause.** The fix of retyped children (`861bcb0`) read that column's definition at index -1.

**Fix.** A rowid is not converted.

**Data and cost.** No release had the fault, and the fix costs nothing.
