# `ALTER COLUMN` was a syntax error from Python

**Found by** the tester of clients. **Case:** `promise_alter_column_is_a_syntax_error_from_python`, which is also the test.

**Cause.** Python's client describes each statement first, and only `execute` knew this one, which SQLite doesn't.

**Fix.** `describe` knows it too: a write with no parameters and no columns. It costs nothing.
