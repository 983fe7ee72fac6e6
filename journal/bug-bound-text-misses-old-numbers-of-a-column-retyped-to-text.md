# Bound text misses old numbers of a column retyped to text (open)

Found by the tester of the fixes of clients and SQL. Case: `wrong_bound_text_misses_old_numbers_of_a_column_retyped_to_text`,
which is expected to fail.

**How it shows.** After a retype from a number to text, digits that are bound with no type miss old values beside an expression,
as in `max(zip) = $1`.

**Cause.** The typing of such parameters (`4d5d37a`) goes by `typeof`, which is the value's as it was written. That fix stays, as
such parameters found nothing beside `json_extract` before it.

**Tried.** Nothing yet.
