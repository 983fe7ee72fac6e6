# NTP slewed the clock that leases went by

**Found by:** the tester of the core, a model, with a library that slews one edge's clocks as chrony does by default.

**How it showed:** A written-off home took writes after its database had been recovered elsewhere. Commits were dated up to 83 ms after their replies, so reads at a time lacked them.
Links closed 53 times in 40 s, and writes got `OUTCOME_UNKNOWN`.

**Cause:** We took `CLOCK_BOOTTIME` and `CLOCK_MONOTONIC` to be steady. Linux never steps them, but it slews them with the wall clock, by up to a tenth. The margins were 1%, 0.1% and 50 ppm.

**Fix:** `boot_clock` is now `CLOCK_MONOTONIC_RAW`, plus the time suspended. An edge's lease, the measurements of the cluster's time, the leases of forwarded calls and the waits for those all go by it.

**Dropped:** Margins of a tenth. A write-off would wait six minutes more, and the cluster's time would be uncertain by 100 ms within a second.

**Nearly missed:** An edge keeps this clock as an offset from its own age. The raw clock can fall behind that age, so it starts at a year.

**Cost:** The raw clock lacks NTP's correction of the crystal's rate, so an interval now widens by 200 ppm and not 50. That adds up to 0.3 ms to the uncertainty between two measurements.
A reading takes three calls to the vDSO in place of one.

**Tests:** `loss_written_off_home_outlives_its_lease_while_ntp_slews_one_clock`, `wrong_read_at_a_time_lacks_acknowledged_writes_while_ntp_slews_one_clock` and
`promise_ntp_slewing_one_clock_keeps_closing_links_and_fails_writes`. The tester's first two libraries left `CLOCK_MONOTONIC` alone, which no kernel does, and which reads as a suspension. All three cases use its third.
