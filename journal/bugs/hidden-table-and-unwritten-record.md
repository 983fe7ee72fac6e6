# A preview showed a stored name, and a mistyped record hung the page

**Found by:** the tester of the console.

**How it showed:** A restore's preview listed `__hidden__t2`. Typing r180 for a workspace of 18 records left the page
busy for minutes.

**Cause:** A dropped table that older versions still use was named as it is stored. A record that the lake lacks was
always taken to be on its way.

**Fix:** The table is shown under its last name, marked as dropped. After a second's wait for a record, the history
routes ask the home, and answer `NOT_FOUND` if it has not written that one.

**Data that it has reached:** None.

**Cost:** None.

**Test:** `a_preview_names_a_dropped_table_and_refuses_a_record_that_was_never_written`.
