# `table_info` described the stored table

- **Found by:** the tester of clients, and the review of 0.3.0
- **Cases:** `wrong_table_info_gives_another_order_and_default`, `wrong_table_xinfo_lists_hidden_generated_column`
- **How it showed:** It gave another order than `*`, a false default, and hidden generated columns.
- **Cause:** SQLite describes the text that it has loaded.
- **Fix:** A hook has the pragma describe the client's own declaration, in a scratch database.
- **Data that it reached:** None was changed.
- **Cost:** Each such pragma opens a database in memory, and for a view makes the whole schema there.
- **Test:** The cases, and `versions/views.rs`.
