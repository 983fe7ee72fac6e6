# SQLite's own faults overwrote the heap, ended edges and broke a unique key

**Found by** independent testers, which were models. The cases, in `statements/`, are also the tests. The patches are in
`crates/sqlite/c/faults`, and each names the commit of SQLite's that makes it needless.

**`stop_delete_beside_a_long_row_without_rowid_ends_the_edge`.** A cursor kept the list of overflow pages of the row that it had
deleted, and used it for the next. The patch drops the list.

**`stop_matchinfo_of_a_search_with_not_ends_the_edge`.** A phrase to the right of `NOT` has no counters, and was counted. The
patch skips it.

**`stop_foreign_key_to_a_search_tables_shadow_ends_the_edge`.** With a child, FTS5's own writes opened savepoints, which called it
back halfway. A client's DDL that makes such a key is refused, in either order. Keys can also come from a migration, an import or
an earlier version, so a patch keeps writes to a shadow table from setting off any. Such a key is then checked only when its child
is written.

**`wrong_update_or_replace_breaks_a_unique_key_and_then_the_past`.** The check that is copied to run after `REPLACE`'s triggers
sent every jump to its pass, even those that mean a clash. The patch keeps those. For rows that are stored already, a `WITHOUT
ROWID` table with a key of several columns joins those whose rows may clash in a copy. At a clash, its `UNIQUE` constraints become
plain indexes there.

**Cost.** The past loads such a table whole, if it has another unique key, instead of applying its changes.

Duplicates that 0.4.0 had stored, under a constraint and under an index, were then read in the past and exported by this build.

**The empty note in `crashes`** was not reproduced. On the release build of 0.4.0, each edge that the second or third case killed had
noted its statement. In the first case none died. An overwritten heap can end the process later, on a thread that runs no statement,
and a sanitizer ends it without a signal. Neither leaves a note, and nothing could name the statement then.
