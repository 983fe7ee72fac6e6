# A restore replayed a release that mixed up or lost values

**Found by:** the review of 0.3.0, and the tester of the operator's tools.

**How it showed:** One user got another's random token, rows joined the wrong ids, and a release that replaced all
rows, or emptied an R*Tree, went unnoticed.

**Cause:** The migration ran on other rows than at the home, and was judged only by counts, of ordinary tables.

**Fix:** `replays.rs` compares the replay with the real upgrade, on the rows that both began with and on those that it
inserted, and on all rows if it draws random values. A deleted row counts as lost unless its other values are there
under a new key. R*Trees and contentless indexes are compared too. The restore is then refused until its user chooses.

**Data that it has reached:** Each restore is in the history, and can be undone.

**Cost:** Two more whole copies for each release that changes rows. A release that fills a column from other rows may
now need `--with-release`.

**Test:** `leak_restore_hands_a_row_anothers_random_token`, `wrong_restore_across_release_mixes_up_generated_ids`,
`wrong_restore_replays_a_release_that_replaced_all_rows` and `wrong_restore_replays_a_release_that_emptied_an_rtree`.

`--only-deleted` also went ahead across a release that blanked the rows which it brought back
(`wrong_only_deleted_brings_rows_back_blanked_by_a_release`). It is refused like any other restore.

The first fix took `random` anywhere in a migration for a draw on every table. The tester of fixes found that
(`stop_restore_is_refused_if_a_release_mentions_random_elsewhere`).

A release that damaged values as it moved them to another table or column was still replayed. [They are now looked for there](../moved-values.md).
