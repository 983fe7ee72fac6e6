# An older client's `REPLACE` still loses or doubles what it can't see

- **Found by:** two testers of the [first fix](older-clients-replace-loses-what-it-cannot-see.md), which were models
- **How it showed:** A save reset a newer column that an insert's trigger starts off, deleted seeded children that clients had edited, counted its row again in a total, and left a stale search entry.
  Children went with a new id, an upsert clause, a second row, a trigger's own `REPLACE`, `recursive_triggers`, or a newer key on a known column.
  The first fix had also made a save fire the client's own update triggers, and overwrite a value that it gave. `OR IGNORE` kept a row and skipped its copy.
- **Cause:** Each insert's trigger fired again unless its text showed a reason not to. Triggers that wrote both seen and unseen data were taken whole, and those for deletes were ignored.
  Children were guarded for the first row only.
- **Fix:** The default is now the reverse. At a save, only the triggers for updates write what the client can't see, and only those for inserts write what it can (`lens/saves.rs`).
  A trigger that does both is split into parts, and the update that completes the row fires no further trigger of its table. With another key, a delete's trigger fires if the others can make all
  that it removes again. Otherwise the write fails (`lens/saves/removals.rs`). The guard of children runs where SQLite takes a foreign key's action, so it meets every deleted row.
  A trigger that writes unseen data inherits neither `IGNORE` nor `FAIL`.
- **Tried and dropped:** A first draft patched each shape, with one more test of a trigger's text for each. A tester's seven further shapes came before it was built.
  Firing the delete's triggers before the row goes would let a copy pass that delete back, and cascade.
- **Wrong guess:** That children which only an insert's trigger fills are computed, and can be made again. They may be a checklist from a template.
- **Cost:** Where only an insert's trigger computes a newer column, a save no longer computes it again, just as an `UPDATE` doesn't. More of the writes that change a key are refused.
- **Still open:** `BEFORE` triggers can't be told of a replacement, so a table that one of them keeps up sees an insert. A second replaced row fires no delete's trigger, as in SQLite.
  With another key, an insert's trigger that writes both a newer column and a newer table sets that column again.
- **Tests:** `versions/saves.rs`, which compares a save with an `UPDATE` under many triggers, and the cases in `schemas` that have `replace` or `or_ignore` in their names.

## What this fix broke

A tester, which was a model, found six shapes that the new default got wrong. The rules for single steps are in `lens/saves/steps.rs`.

- A trigger that a save left out lost its `RAISE` too. Its `SELECT`s now run, unless they look at what it writes.
- Only `INSERT OR REPLACE` counted as refreshing a copy. An upsert that doesn't read the stored row now counts too, as does a `DELETE` by the row's key before an `INSERT`.
- Another key left a column that is made from the key alone, and wrote no tombstone. Both triggers now fire, unless other triggers share their work.
- The parts of a split trigger ran out of order. The `REPLACE` is now refused where an unseen step reads what a seen one wrote. That is judged by names, so a read through a view is missed.
- In a table without rowids, a second replaced row fired no delete's trigger under `recursive_triggers`. Rows are now told apart by their keys.
- **Still open:** A trigger that writes unseen data inherits `IGNORE` for none of its steps, even the client's own. SQLite's hook isn't told which step it is for.
