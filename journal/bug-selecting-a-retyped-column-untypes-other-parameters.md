# Selecting a retyped column untypes other parameters (open)

Found by the tester of the fixes of clients and SQL. Case: `wrong_selecting_a_retyped_column_untypes_other_parameters`, which is
expected to fail.

**How it shows.** In a query that names a column which was retyped to text, a number or boolean that is bound with no type can
find no row.

**Cause.** `postgres/untyped.rs` leaves every parameter as text then.

**Tried.** Nothing yet.
