# Untyped parameter in a declared cursor finds nothing (open)

Found by the tester of the fixes of clients and SQL. Case: `wrong_untyped_parameter_in_a_declared_cursor_finds_nothing`, which is
expected to fail.

**How it shows.** In `DECLARE … CURSOR`, a number or boolean that is bound with no type can find no row.

**Cause.** `postgres/describe.rs` types no parameter of that statement.

**Tried.** Nothing yet.
