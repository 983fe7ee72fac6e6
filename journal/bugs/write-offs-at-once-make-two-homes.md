# Two write-offs at once gave databases two homes

- **Found by:** An independent tester, which was a model. 0.4.0 has it too.
- **How it showed:** The command was run in a second terminal while the first waited for leases. 60 databases got 120 homes, reads lacked acknowledged writes, and sound groups stopped.
- **Cause:** Each call gives the write-off a new time until a fate has been noted, and kept its own copy of that time. Targets are shared only under one time, so each call chose its own.
- **Fix:** Each statement that notes or reads a target takes the time from the catalog. Both calls then send a database to one group, which takes it once.
- **Test:** `loss_write_off_that_runs_twice_at_once_makes_two_homes`. It waits for leases, so CI leaves it out.
- **What failed:** The first fix refused the call whose time was old. That was safe, but one of two right commands failed.

## With a second region

The fix's tester tried seven offsets between the calls, with writers, and found no second home. But if the second call added a region, both reported "0 databases" in 4 of 7 clusters, as 0.4.0 does.
The first call gave only its own groups a new time, and the report reads the newest. A call now dates all the groups of the unfinished write-off.
The test is `wrong_write_offs_of_two_regions_at_once_report_no_losses`.
