# `PRAGMA foreign_keys = OFF` succeeded and was lost

Found by the tester of clients. Cases: `clients/loss_python_rebuild_cascades_though_foreign_keys_were_turned_off`.

**How it showed.** A rebuild from Python, such as Alembic's batch mode, emptied child tables.

**Cause.** The client closes its stream with each statement outside a transaction, and the session's pragmas go with it.

**Fix.** `hrana/src/in_vain.rs` fails a last statement that has turned foreign keys off if its stream then closes.
On a WebSocket the close is the next message, so that one pragma waits for the answer to a ping. Scripts, `migrate` and streams
that stay open are untouched. The manual gives Alembic a safe way.

**Data.** Deleted children are in history: `tidewater db restore --only-deleted` brings them back.

**Cost.** A program that sent the lone pragma now gets an error.

**Tests.** The case, `test_foreign_keys_are_turned_off_only_within_a_script`, and a test in
`js/transactions.test.js`.

**Failed attempts.** The first version searched the text. The tester of fixes got past it with a comment
(`clients/loss_pragma_with_a_comment_is_accepted_and_rows_cascade`), and had it refuse a script that had committed
(`clients/wrong_script_that_ends_with_keys_off_is_refused_but_applied`). It now reads tokens, and refuses only a text that is the
pragma alone.
