# `RESET` moved a transaction off its imported snapshot

- **Found by:** an independent tester, which was a model.
- **How it showed:** A repeatable-read transaction counted 0 rows and then 1.
- **Cause:** `SET TRANSACTION SNAPSHOT` was kept only as a local `tidewater.at`.
- **Fix:** The transaction keeps it too, apart from its settings. It costs nothing.
- **Test:** `wrong_reset_moves_a_repeatable_read_off_its_imported_snapshot`.
