# A table that was made again inherited children or a counter

- **Found by:** the review of 0.3.0
- **Cases:** `wrong_drop_table_hands_children_to_later_rows`, `wrong_table_made_again_inherits_the_old_counter`,
  `wrong_tables_that_trade_names_share_a_counter`
- **How it showed:** A new account got a dropped one's grant. Seeded rows got other ids than in SQLite.
- **Cause:** DROP TABLE runs no cascade, and only a comeback in the same file was tested. SQLite keeps counters by name,
  and live versions may have one name for two tables.
- **Fix:** Publishing refuses a later comeback unless a file tends to the rows, and the upgrade then fails if any child
  has no parent. It refuses an insert that would take ids from a shared counter.
- **Not taken:** Running the cascade would delete rows under an older version that still sees their parents.
- **Data that it reached:** A home fails the upgrade through a version of 0.3.0 or earlier in the same way, and a
  replay keeps its result.
- **A database that had already upgraded** keeps those children, since deleting them would lose data. Its home looks for
  them once (`engine/src/examination.rs`). If it finds any, foreign keys refuse a parent that would adopt one
  (`sqlite/src/adoption.rs`). SQLite counts the keys that a transaction breaks, so a child that turns up while that count is
  zero was stored before. `REPLACE` and deferred keys therefore work as ever. Children that had a new parent by then
  can't be told from its own.
- **Not taken:** A trigger on the parent can't see that count, and would refuse `REPLACE`. A guard in every database of
  the app would make the healthy ones scan their children for each new parent.
- **Cost:** Clients' inserts into such a table still go on from the higher counter. In a database that had such children,
  each new parent looks its children up, as a delete does.
- **Test:** The cases, `versions/refusals.rs`, `versions/earlier.rs`, and the engine's
  `earlier::a_table_that_an_earlier_tidewater_made_again_inherits_no_children`.
