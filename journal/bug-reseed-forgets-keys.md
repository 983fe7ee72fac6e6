# A keyed request ran again after a reseed and a recovery

Found by the tester of the operator's tools. Cases: `wrong_key_runs_twice_after_reseed_and_recovery`.

**How it showed.** The store was put back and reseeded. The database was then recovered from the lake, and the repeat
of a payment was applied again.

**Cause.** A reseed's record gave the lake the home's rows, and not its keys.

**Fix.** It carries the keys that the home has and the lake lacks. They travel in the record itself, so there are at most
250,000, the newest.

**Data.** A reseed by 0.3.0 carried no keys, and those expire within a day.

**Cost.** A reseed reads each database's keys on both sides. The lake's log has a new column.

**Test.** The case.
