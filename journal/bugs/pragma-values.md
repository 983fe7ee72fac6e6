# `PRAGMA foreign_keys = 1.0` turned foreign keys off

**Found by** the tester of requests. **Case:** `wrong_pragma_that_turns_foreign_keys_on_turns_them_off`.

**Cause.** The engine sets a session's switches itself, and took a number for true only if all of it was a decimal integer.
SQLite reads the integer that it starts with, which may be hexadecimal.

**Fix.** The engine asks SQLite's own function. It costs nothing. Rows that such a session orphaned stay, and
`PRAGMA foreign_key_check` lists them.

**Tests.** The case, and `text::a_switch_reads_its_value_as_sqlite_does` in the engine's suite.
