# A restore can't bring back a moment of a later version than the home's (open)

**Found by:** the tester of the operator's tools. Case: `stop_restore_cannot_bring_back_lost_writes_of_a_later_version`, which is expected to fail.

**How it shows:** A home that was put back and reseeded can't upgrade, as the write that mended its rows is lost. A restore to a lost moment
then fails, and changes nothing.

**Cause:** Releases carry rows forward only, and a restore can't change an app's tables.

**Done:** The refusal used to blame the app's ownership of a table. It now names both versions, and the two ways on.

**Not taken:** Restoring the rows as the older version sees them would drop the newer columns' values in silence.
