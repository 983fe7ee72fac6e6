# Of versions that were published together, only the last could be withdrawn

- **Found by:** the list of known bugs, as KB60
- **How it showed:** If the harmful migration was not the last of its command, its pause could only be resumed.
- **Cause:** Everything took a withdrawal for that of the version just before it.
- **Fix:** A withdrawal takes back a run of versions, from the newest release that stands. Its text has always named that release, so no format
  changed. A database passes over each run that it has not entered, and takes the withdrawals of the others in turn.
- **Not taken:** Letting a second `--withdraw` go on by itself. A request that is repeated after a timeout would then drop a sound release's columns.
  So it names the release, and the case was changed to do so, and to check that a repeat takes back nothing.
- **Cost:** It is refused until cluster version 3, since a node of 0.4.0 would run the earlier release.
- **Tests:** `promise_versions_that_were_published_together_are_withdrawn_in_turn` and
  `releases_are_withdrawn_in_turn_from_whichever_version_a_database_has`.
