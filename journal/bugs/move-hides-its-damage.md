# A restore replayed a move whose damage left as many different values

- **Found by:** reading the code.
- **How it showed:** A release cut a column short as it moved it, and a restore went through that release without a word.
- **Cause:** Any column that had gained enough different values counted as the converted one.
- **Fix:** It must be [computed from the old one](../moved-values.md), and is compared row by row if it is computed from nothing else.
- **A conversion that mixes in another column or table** was left open at first. Its results differ in every row, whether or not they still hold
  the old value. Now each row's result must contain its old value, as it does when columns are joined. Otherwise, or if the rows can't be paired,
  the restore asks for `--with-release`.
- **Test:** `wrong_restore_replays_a_move_that_loses_values` and `wrong_restore_replays_a_move_that_hides_its_damage_in_other_values`.
- **What that broke:** An independent tester, which was a model, found six sound conversions refused
  (`stop_restore_is_refused_across_a_sound_conversion_of_one_column`). A column no longer counts as mixed with itself or with what a copy is sorted by.
  The refusal was undone for rows that can't be paired, and for statements whose inputs are unknown, as it stopped ordinary restores.
- **`price * rate`** passes again. If one sum, product or quotient with columns that stay gives every row's result, up to one factor, the old values can be
  worked out (`stop_restore_is_refused_across_a_product_of_two_columns`). One that rounds, or mixes operators, still asks
  (`stop_restore_is_refused_across_a_formula_of_two_columns`, marked to fail).
- **An upsert** is now read as a plain copy, if it filters by no column and its `DO UPDATE` only takes `excluded` values (`wrong_restore_replays_an_upsert_that_hides_its_damage`).
- **Still open:** Joins, other upserts, triggers and unpaired rows are judged by counts alone, as in 0.4.0
  (`wrong_restore_replays_a_join_that_hides_its_damage`, marked to fail).
