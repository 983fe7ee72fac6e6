# The engine and SQLite read the same text differently

**Found by** the review of 0.3.0.

**How it showed.** DDL after a byte-order mark, or after a space and a vertical tab, was taken for rows. It missed history
and passed a lock, and its database kept its fingerprint, so one tenant's trigger deleted another's rows. A script lost its
first pragma, or all that followed such a tab. `ALTER COLUMN` handed further statements to a connection with no guard.

**Cases.** `loss_trigger_runs_in_other_tenants`, `loss_ddl_after_bom_misses_history`,
`loss_pragma_after_bom_is_skipped_and_rows_cascade`, `loss_script_drops_its_rest_in_silence`,
`stop_alter_column_runs_unguarded_sql`.

**Cause.** `Tokens` used the lexer of `sqlite3-parser`, which gives up on text that SQLite accepts. Nothing looked at what
SQLite left unread.

**Fix.** `Tokens` calls SQLite's own tokenizer (`crates/sqlite/src/text.rs`), so there is one reading. A statement is refused
if SQLite leaves anything of it unread, or if it holds a NUL. The guard refuses a new table from a statement that the engine
did not take for DDL, and the schema is [checked after each statement](schema-changed-unnoticed.md).

**Stored data.** See [that entry](schema-changed-unnoticed.md). Rows that were deleted are in history.

**Cost.** One copy of the text for each reading.

**Tests.** The cases, and `crates/engine/tests/engine/text.rs`, which runs scripts with every ASCII character and other
oddities between and within tokens, on the engine and on stock SQLite.
