# One database that fitted no target stopped a whole evacuation

- **Found by:** the tester of the core, by reading the code.
- **Cause:** Targets were chosen for a page of 5,000 databases before any moved, and the first that had no room ended the pass.
- **Fix:** A batch that fits nowhere is halved, and only a database that fits nowhere stays. The pass ends with that reason.
- **Data that it reached:** None.
- **Cost:** None.
- **Tests:** `a_database_that_fits_no_group_holds_up_no_other`. It was not run on real disks that are nearly full.
