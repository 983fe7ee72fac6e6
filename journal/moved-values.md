# Values that a release moves

**Problem.** A restore compared each table with itself, or with its namesake. A release that copied rows to a table of another name and
dropped the old one was compared with nothing, so its damage was replayed (`wrong_restore_replays_a_release_that_damages_rows_as_it_moves_them`).
The same went for a moved column, and for a copy and a drop in two releases. 0.3.1 went through all 17 ways in
`wrong_restore_replays_a_move_that_loses_values`.

**Options.** Only the last was built.

| Option | Outcome |
| --- | --- |
| Refuse whenever something that was read is dropped | It would refuse every sound move |
| Pair the tables, and their columns by name | A move is where columns get other names, and tables are split or merged |
| Accept only values that arrive unchanged | It would refuse `cost * 100`, which a rebuild may do |
| Change each column in a copy, and see what the release then writes | It tells which column feeds which, but takes an upgrade for each, and constraints forbid most changes |
| Let the [record](release-records.md) say where values may go, and look for them there | Taken |

**The search** is in `history/src/moves`. A column has arrived if another has all its values beside the same keys. Otherwise it may have been
converted, if it was read and a column that is no other's has gained as many values, and as many different ones. A column with its name, or
with just a part of its values, must be that one. If no column is left over, it was simply dropped, and the restore says so as before.

Leaving such a release out left the new table empty, so that is refused too, and the refusal doesn't advise it.

**Counts alone** passed two kinds of damage. A new column such as `'N' || id` stood in for one that was cut short, and a default for NULL made up for two
values that became one. So `schema/src/effects/lineage.rs` now says which columns a plain copy or update computes each value from. It only rules columns out, and
knows nothing past a join, a subquery or a trigger. A column that is computed from the old one alone is also compared row by row, if the rows kept their key.

**Limits.** Where a conversion reads other columns or tables too, counts are all there is. `substr(payer, 1, 1) || id` and `payer || id` both give each row another
value, and only an inverse would tell them apart. Values that a join gave to the wrong rows pass likewise. The old column is still named under `dropped`.

**Costs.** Some sound moves now need `--with-release`: one to another table that leaves a column behind and adds a new one, splits a column into parts that each
have fewer different values, or keeps only a summary of a table. The record errs towards more, so a backfill that joins by
`USING` can pass for the move of a column that is dropped beside it. Each moved column is read at least once on each side, and
a converted one is compared with every column that may have it. A few columns' hashes are in memory at a time, at 8 bytes a row. A restore
or fork across no move reads no more rows than before. The times were not measured.
