# A guarded cast still meets rows that were excluded (open)

Found by the tester of the analysts' fixes. Cases: `promise_guarded_cast_still_meets_excluded_rows`.

**Cause.** The optimizer moves the risky condition beneath its guard before `settle_conditions` runs.

**State.** No fix has been tried.
