# Conditions that alternate AND and OR five deep were refused

Found by the tester of the analysts' fixes, in the fix of [guards](guards-depend-on-batches.md).

**How it showed.** `TOO_LARGE` for a `WHERE` with a guarded division at each of five levels. 0.3.0 answered it.

**Cause.** A guarded condition is written as a `CASE` of integers, to get it past the optimizer. That made it a value,
and a value is written twice: once for true, and once for false.

**Fix.** Such a `CASE` is read as one of conditions again, and written once.

**Test.** `guarded_conditions_may_alternate`.
