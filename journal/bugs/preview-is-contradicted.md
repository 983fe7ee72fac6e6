# A preview answered reads that the upgrade could contradict

**Found by:** a lead from reading the code, which scenarios confirmed.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An `fts5vocab` or `fts4aux` table listed words that a search was refused | It has no tables behind it, so it counted as reading nothing | It stands for the table whose words it lists, also in a write beneath an upgrade and in a migration's record |
| `PRAGMA foreign_key_check` told of values that a `SELECT` was refused | Only statements on rows were judged | Pragmas are judged too, and the three checks count as reading every table, also as table-valued functions |
| An older client made a table under a name that the release needs. The upgrade then failed, and clients that had read the new version went back | DDL that fills no table always went ahead of an upgrade | DDL waits if it may hinder the upgrade (`App::may_hinder`). It goes by the names in the statement, and errs towards waiting |

**Tests:** `p9_no_list_of_words_or_check_of_keys_shows_what_a_read_may_not_see` and `p9_no_own_object_undoes_an_upgrade_that_reads_have_seen`.
