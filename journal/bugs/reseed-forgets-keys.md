# A keyed request ran again after a reseed and a recovery

Found by the tester of the operator's tools. Cases: `wrong_key_runs_twice_after_reseed_and_recovery`.

**How it showed.** The store was put back and reseeded. The database was then recovered from the lake, and the repeat
of a payment was applied again.

**Cause.** A reseed's record gave the lake the home's rows, and not its keys.

**Fix.** It carries the keys that the home has and the lake lacks. A first version put them all in that record, and so kept
only the newest 250,000, as the review found. Now 1,000 go there, and the rest follow in further reseed records that change no rows.

**Data.** A reseed by 0.3.0 carried no keys, and those expire within a day.

**Cost.** A reseed reads each database's keys on both sides. The lake's log has a new column.

**Tests.** The case. For many keys, `wrong_one_of_many_keys_runs_twice_after_reseed_and_recovery`, which CI runs with 1,200, and
`every_key_is_in_one_of_a_chain_of_records`.
