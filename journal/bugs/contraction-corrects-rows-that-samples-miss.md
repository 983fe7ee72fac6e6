# A contraction corrects rows that it picks by another table

- **Found by:** a tester of the fixes for 0.5.0, which was a model
- **How it showed:** `UPDATE quotes SET cents = price * 90 WHERE customer IN (SELECT …)` was accepted after the triggers were dropped. Older clients never saw it, and their next save undid it.
- **Cause:** A trial's database has one row in one table, so the statement changed nothing there.
- **Fix:** If such an update reads other rows, it must assign a formula that an earlier migration or trigger has. An insert or delete may read only the tables that the triggers use (`publish/in_step/corrections.rs`).
- **Considered and dropped:** Samples in the other tables would match a join or a condition only by luck. Refusing every such statement would stop a second fill of a lookup's ids.
- **Cost:** A sound statement of that kind is refused if it spells the formula otherwise.
- **Tests:** `versions/contractions.rs`, and the case `wrong_contraction_that_corrects_rows_chosen_by_another_table_is_accepted`.
