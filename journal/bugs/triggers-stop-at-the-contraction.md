# Some of a conversion's triggers stop, or fire out of order, after the contraction

- **Found by:** a tester of 0.5.0, which was a model
- **How it showed:** Older clients read NULL for newer clients' inserts, if one trigger filled both columns or a column had been converted twice. Their search missed rows that were passed back,
  their dropped total stood still, and a generated column on a table's copy failed all their writes. With triggers in one direction, their updates were logged twice.
- **Cause:** `FormerTriggers` knew only triggers that write nothing but dropped columns, or that read one. The triggers that pass writes back fired last, from a row that others had changed since.
  The scratch database lacked any hidden table with a generated column, since SQLite tries `SELECT *` on that.
- **Fix:** A trigger that writes both dropped and lasting columns has a *part* with only the former (`lens/last_triggers.rs`). Newer clients fire the part, and so do older ones once the whole is replaced.
  Passing back fires first, beginning with the oldest conversion, and also fires the original's own triggers. A conversion whose result the client can't see joins its write even with no way back.
- **Tried and dropped:** An [earlier try](cascade-skips-a-dropped-tables-trigger.md) at firing a dropped table's triggers corrupted indexes. So newer clients fire none that is replaced, none whose index a later
  migration writes, and none that was dropped before cluster version 5, since that index may already lack entries.
- **Wrong guesses:** That a trigger which names `old.cents` beside `cents` adds to it. The generated histories showed that a second conversion then looked like the first one's replacement.
  And that any one-way trigger with a hidden result converts. A tester of this fix, also a model, had a search index wait for that trigger's update, so such a table keeps SQLite's behaviour.
- **Cost:** A log or a total that a dropped table's trigger kept now counts newer clients' writes too, until that table's versions are retired.
- **Tests:** `versions/laws`, `versions/in_step.rs`, and the cases `loss_trigger_that_converts_both_ways_*`, `loss_column_that_is_converted_twice_*`, `wrong_older_clients_search_misses_*`,
  `wrong_older_client_stops_firing_*`, `wrong_conversion_in_one_direction_*` and `stop_generated_column_on_a_tables_copy_*`.
