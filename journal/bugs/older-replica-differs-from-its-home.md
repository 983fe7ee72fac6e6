# A synced file differed from its home

**Found by** independent testers of 0.4.0, which were models.

**How it showed.** An older version's file kept an old formula, missed a remade search table, and had a broken view. Any file
could give out used `AUTOINCREMENT` keys. The lead on a dropped `CHECK` was true too.

**Cause.** A copy took its version's schema as that was declared, and left out changes of counters.

**Fix.** `older.rs` gives it the newest defaults, formulas and remade virtual tables, and only the checks that remain. Own
views are renamed by the code that homes use. Counters are followed by name.

**Cost.** Such a release, or a deleted counter, costs clients a whole download. libSQL is refused at a version that lacks an
input of a virtual column's new formula. A remade search table shows its later columns.

**Test.** The two `wrong_older_replica_` cases, `stop_own_view_of_an_older_replica_breaks_at_a_rename`,
`wrong_pulled_file_gives_out_a_used_autoincrement_key` and `pushes.test.js`.
