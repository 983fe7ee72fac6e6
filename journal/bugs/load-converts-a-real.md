# The real -2^63 became an integer in copies

**Found by:** the tester of the core.

**How it showed:** Its storage class differed between the home and its past or fork.

**Cause:** A load applies the column's affinity again. SQLite leaves that number a real when it converts text, but not
when it is given a real.

**Fix:** A connection that is loading leaves it a real.

**Data that it has reached:** The lake was right. A fork or a recovered database keeps the integer.

**Cost:** None.

**Test:** `wrong_past_turns_one_real_into_an_integer`.

**What that fix got wrong:** It also spared the values that a load computes, which have had no conversion yet. So a stored `NUMERIC` or
`INTEGER` column that is computed from that real was a real in the past and in copies, and an integer at the home. A load now converts a generated
column's value wherever a home does (`wrong_past_keeps_a_stored_least_real`). No release had this.
