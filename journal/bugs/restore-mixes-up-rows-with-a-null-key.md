# A restore paired the wrong rows across a release

**Found by:** the tester of the last mends. The third and fourth rows were found while fixing the first.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--without-release` gave each row with a NULL key the last one's value | Rows were sought with `key IS ?`, in the column's collation | A NULL key goes by rowid, and any other by the key's own collation | `wrong_restore_without_release_gives_rows_with_a_null_key_one_value` |
| A restore was refused if an own trigger deleted a row and inserted it again | An own table's rows were sought only by rowid | If that shows a change they are sought by key too, which counts if it finds them all | `stop_restore_blames_a_release_for_a_row_that_a_trigger_replaced` |
| A harmless backfill read as a loss in an app's table with NULL keys | As the first | As the first | `stop_restore_blames_a_release_for_an_apps_rows_with_null_keys` |
| Old values went by rowid into a table whose new id had numbered it anew | Only the releases before counted as numbering | It is refused, unless the rowids had no gaps | The first |

Seeking an own table's rows by key alone was not taken: a cascade that changes a key would then read as a delete.

**Data that it has reached:** Each restore is in the history, and can be repeated.

**Cost:** An own table that a release changes is compared twice. `--without-release` is refused for rows with a NULL key that were numbered anew.

**What the tester of this fix found:** A rebuild that closed a gap in the rowids read as deleting such a row
(`stop_restore_blames_a_rebuild_for_deleting_a_row_with_a_null_key`). Rowids are now used only if some rows do share a key, which takes one more query of each side.
