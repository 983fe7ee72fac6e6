# A kept NULL has the JSON subtype

- **Found by:** the tester of the last mends
- **Cases:** `wrong_added_stored_column_sees_a_subtype_on_null`
- **How it showed:** A release adds a stored column that reads a stored JSON column. `subtype()` of its NULL is 74, and in SQLite 0. Nothing else can tell.
- **Cause:** `twTakeSubtype` gives the subtype to each value of a column that is always JSON, without running its formula.
- **Fix:** It jumps over a NULL. Running the formula again would bring back failed upgrades, which are worse.
