# A cascade or a view's trigger got a retyped value unconverted

- **Found by:** the tester of clients
- **Cases:** `wrong_cascade_stores_a_retyped_key_unconverted`, `wrong_views_trigger_gets_a_retyped_value_unconverted`
- **How it showed:** ON UPDATE CASCADE stored an integer in a TEXT column, which a lock then refused. `new.cost` in an
  INSTEAD OF trigger was as bound.
- **Cause:** Only the text of statements on tables was converted.
- **Fix:** Hooks convert both to the client's type.
- **Data that it reached:** Such values read as written, like any from before a retype.
- **Cost:** None.
- **Test:** The cases.
