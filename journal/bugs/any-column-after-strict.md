# An ANY column was converted once its table ceased to be STRICT

- **Found by:** the review of 0.3.0
- **Cases:** `loss_hidden_any_column_is_converted_by_a_rebuild`
- **How it showed:** `'00123'` became 123 for the version that still read it.
- **Cause:** ANY has numeric affinity outside a STRICT table, and the newest table decided for all versions.
- **Fix:** A dropped ANY column is stored with no type, and a writer's ANY goes by its own table. A home fails an
  earlier plan's upgrade if it would convert a value.
- **Data that it reached:** Converted values stay. The originals are in the past.
- **Cost:** None.
- **Test:** The case, and `versions/retypes.rs`.
