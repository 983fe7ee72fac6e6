# Two write-offs at once gave databases two homes

- **Found by:** An independent tester, which was a model. 0.4.0 has it too.
- **How it showed:** The command was run in a second terminal while the first waited for leases. 60 databases got 120 homes, reads lacked acknowledged writes, and sound groups stopped.
- **Cause:** Each call gives the write-off a new time until a fate has been noted, and kept its own copy of that time. Targets are shared only under one time, so each call chose its own.
- **Fix:** Each statement that notes or reads a target takes the time from the catalog. Both calls then send a database to one group, which takes it once.
- **Test:** `loss_write_off_that_runs_twice_at_once_makes_two_homes`. It waits for leases, so CI leaves it out.
- **What failed:** The first fix refused the call whose time was old. That was safe, but one of two right commands failed.
