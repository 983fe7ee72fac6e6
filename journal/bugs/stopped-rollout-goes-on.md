# Large databases took a version after failures had stopped its rollout

- **Found by:** an independent tester, which was a model
- **How it showed:** The stop called off a large upgrade, which then started again by itself and blanked a column.
- **Cause:** A stopped version stays open to the databases that failed it, so that they can be mended. The home counted any listed failure, also that
  of an upgrade which was only put off, or of an earlier version.
- **Fix:** Only a real failure of the stopped version itself counts.
- **Cost:** A mended database whose upgrade is then put off waits until the rollout is resumed.
- **Tests:** The edge's `scenarios/stops.rs`. CI leaves out `loss_stopped_rollout_goes_on_in_large_databases`, which takes minutes.
