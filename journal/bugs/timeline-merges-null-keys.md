# Activity counted all rows with a NULL key as one

Found by the review of 0.3.0. Cases: `console/wrong_timeline_merges_null_keys`.

**How it showed.** Three inserts read as one.

**Cause.** Changes were netted by primary key alone.

**Fix.** A key with a NULL in it is joined by its rowid, as in a diff.

**Data.** Nothing stored changes.

**Cost.** None.

**Tests.** The case.
