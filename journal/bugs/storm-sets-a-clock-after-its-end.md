# A storm's fault set a clock after the storm had ended

**How it showed.** About one simulated run in 2,500 failed with "LostHistoryReturns never ended".

**Cause.** It was the simulation's. A wrong clock was to be put right 8 s after its storm had ended. By then the ending had set every edge's clock an hour
ahead, so that edge alone went back. It rightly refused to lead, and the script waited for it to.

**Fix.** What a fault has scheduled to mend it is dropped with its storm, whose end mends everything.

**Test.** `a_fault_that_was_to_outlast_its_storm_sets_no_clock_afterwards`.
