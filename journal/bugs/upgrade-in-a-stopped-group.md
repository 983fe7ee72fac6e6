# A stopped group retried failed upgrades

- **Found by:** the tester of caveats.
- **How it showed:** An upgrade that committed during a reseed never reached the lake, or made edges panic at every
  start.
- **Cases:** `loss_upgrade_during_a_reseed_never_reaches_the_lake`,
  `stop_upgrade_during_a_reseed_crashes_edges_for_good`.
- **Cause:** The retry ran outside the check that stops the rest of a leader's upkeep.
- **Fix:** A stopped group retries nothing.
- **Data that it reached:** A log that already has such a write needs its members emptied, and a reseed. Rows that
  differ need an empty bucket and a reseed, or to be written again.
- **Cost:** None.
- **Tests:** The first case.

Live rows that this left different in the lake are now [found and mended](../verifying-the-lake.md).
