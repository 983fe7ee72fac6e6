# An OFFSET with no LIMIT skipped the wrong rows

Found by the tester of clients. Cases: `wrong_offset_without_limit_forgets_its_order`.

**How it showed.** A total over `(… ORDER BY x OFFSET 10)` gave six different sums at one snapshot, and none was right.

**Cause.** DataFusion drops a sort with no limit if nothing above it needs an order, and doesn't count an offset.

**Fix.** The order is required there until the sorts have been placed (`optimizer/offsets.rs`). A limit that no row reaches
was rejected unbuilt: a sort with a limit can't spill.

**Tests.** The case, and `an_offset_with_no_limit_skips_the_first_rows_of_its_order`.
