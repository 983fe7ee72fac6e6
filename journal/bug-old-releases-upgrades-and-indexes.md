# What 0.1.0 and 0.2.0 did to upgrades and indexes (open)

Found by the testers and the review of 0.3.0. Cases: `wrong_index_that_old_release_damaged_misses_rows`,
`wrong_upgrade_changes_what_an_old_release_did`.

**State.** No fix has been tried. History doesn't say which release ran an upgrade, and 0.3.0 already answers with
SQLite's value, so either choice changes somebody's past answer. The cases need 0.2.0's program.
