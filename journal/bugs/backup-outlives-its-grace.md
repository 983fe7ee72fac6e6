# A slow backup could not be restored

- **Found by:** the review of 0.3.0.
- **How it showed:** A copy made by the manual's four steps named objects that it lacked.
- **Cases:** `loss_slow_backup_cannot_be_restored`, `loss_backup_lacks_index_of_apps`.
- **Cause:** The default grace was 30 s, less than listing a large bucket takes. A replaced index of apps and an
  expired page of stamps had no grace at all: the sweep took them as orphans.
- **Fix:** The default is 90 minutes. The sweep gives shared objects the same grace, from when it first sees them
  unused. Raising the default alone would have copied thousands of replaced objects into every manifest, each itself
  kept for 90 minutes. So past 256 the list is left in the manifest that has it, and the next one names that (`TWSM`
  version 3).
  `tidewater check-backup` tells whether a slower copy, or a replica, is whole. At first it looked only at names, and passed files that were cut short.
- **Data that it reached:** A configuration that says `grace_seconds = 30` keeps it. An older backup may be
  incomplete: take a new one.
- **Cost:** Replaced files take room for 90 minutes.
- **Tests:** `lake`: `backups.rs`.
