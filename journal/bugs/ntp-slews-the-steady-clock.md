# NTP slewed the clock that leases went by

**Found by:** the tester of the core, a model, with a library that slews one edge's clocks as chrony does by default.

**How it showed:** A written-off home took writes after its database had been recovered elsewhere. Commits were dated up to 83 ms after their replies, so reads at a time lacked them.
Links closed 53 times in 40 s, and writes got `OUTCOME_UNKNOWN`.

**Cause:** We took `CLOCK_BOOTTIME` and `CLOCK_MONOTONIC` to be steady. Linux never steps them, but it slews them with the wall clock, by up to a tenth. The margins were 1%, 0.1% and 50 ppm.

**Fix:** `boot_clock` is now `CLOCK_MONOTONIC_RAW`, plus the time suspended. An edge's lease, the measurements of the cluster's time, the leases of forwarded calls and the waits for those all go by it.

**Dropped:** A margin of a tenth in the cluster's time, which would be uncertain by 100 ms within a second.

**Nearly missed:** An edge keeps this clock as an offset from its own age. The raw clock can fall behind that age, so it starts at a year.

**A bug of the first fix:** Its tester slewed all machines alike, as happens when their one source is put right. The cluster's time then runs at the slewed rate, so the raw clock
was the wrong one to carry it forward by, and right clocks were "corrected" by up to 90 ms. 0.5.0 had that right. Neither clock serves alone, so an interval now covers both: it widens on one side by
what the node's own clock has been slewed. A wrong clock is slewed towards the right time, so it is corrected by the other side, which stays exact. That also covers NTP's correction of the crystal's rate,
for which the first fix had raised the drift to 200 ppm.

Its tester found the like in write-offs. The edge now counted its lease by the raw clock, but the write-off still counted its wait by wall clocks, which ran 8% fast. That wait outlasts restarts and passes between
nodes, so it has no raw clock to go by. Its margin is now a ninth, which we had first dropped as too dear.

**What is left:** A node that is not slewed, while the median voter is, goes by a time that is up to a second's slew old. So it did before.

**Cost:** A write-off that waits for a lease of an hour takes six minutes more. A reading takes three calls to the vDSO in place of one.

**Tests:** `loss_written_off_home_outlives_its_lease_while_ntp_slews_one_clock`, `wrong_read_at_a_time_lacks_acknowledged_writes_while_ntp_slews_one_clock` and
`promise_ntp_slewing_one_clock_keeps_closing_links_and_fails_writes`. The tester's first two libraries left `CLOCK_MONOTONIC` alone, which no kernel does, and which reads as a suspension. All three cases use its third.
`wrong_read_at_a_time_lacks_acknowledged_writes_while_ntp_slews_all_clocks_alike` and `loss_written_off_home_outlives_its_lease_while_ntp_slews_all_clocks_alike` are for the first fix's bugs.
