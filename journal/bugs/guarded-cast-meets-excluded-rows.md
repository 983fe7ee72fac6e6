# A guarded cast met rows that were excluded

Found by the tester of the analysts' fixes. Cases: `promise_guarded_cast_still_meets_excluded_rows`.

**How it showed.** A cast or a division failed on a row that a subquery, an aggregate in `HAVING` or a long computed
column excluded.

**Cause.** The optimizer moved the risky condition beneath its guard before `settle_conditions` ran.

**Fix.** A condition that can fail moves down only if all its neighbours do (`optimizer/filters.rs`). Beside a subquery,
it is marked to stay above that join (`optimizer/held.rs`). Keeping all such conditions above every join was rejected
unbuilt: each comparison of a text column with a date is one.

**Data.** Nothing stored was wrong.

**Cost.** A subquery that can't fail is asked about the rows that a risky condition would have removed first. Not timed.

**Tests.** The case, and `what_can_fail_stays_above_a_subquery_a_total_or_a_window_that_guards_it`.

**A fix that failed.** All that can fail kept its written order, so a subquery ran before a plain guard that followed it.
The tester of the fix found that (`stop_subquery_runs_before_its_plain_guard`). Plain conditions now go first.
