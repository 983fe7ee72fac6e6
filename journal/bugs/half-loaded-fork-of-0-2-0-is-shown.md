# Analysts see a fork that 0.2.0 left half loaded

**Found** in a check of upgrades from earlier releases.

**How it shows.** With the binary of 0.2.0, every node was killed during a fork of 400,000 rows, and this version was started at once. Queries across databases showed 48,412 rows under the
fork's name for 34 s. Then the loader's claim had run out, and the driver deleted the fork. Moments before that keep showing it. Clients never reach it.

**Cause.** 0.2.0 logged a copy as any other database, which 0.3.0 fixed for new copies. Its records in the lake don't say that it is a copy, nor when it became whole.

**Fix.** Before the lake takes anything from a group of 0.2.0, it abandons the copies that were still loading there, and notes their ids in `head`. From that snapshot on, no scan has live rows of them.
The group has vouched for no time since the update until then, so no such time shows them. Only a copy that the catalog is deleting is ever noted, so no live database can be hidden.
The few snapshots before the note show what the last one of 0.2.0 did.

**Cost.** A group of 0.2.0 that has a hidden copy, or a delete to ship, ships nothing at the update until the catalog has answered. An import that 0.2.0 began can't be finished after the update.

**What else was weighed.**

- Hiding it at all moments. The snapshots that 0.2.0 committed have been answered with those rows, and a moment's answer never changes.
- Having its home delete it at the upgrade. A home can't tell it from a whole copy that was about to be revealed. Only the catalog can.
- Having the driver ignore the claims of 0.2.0. That shortens the 40 s to a few, and only where the nodes were down for less than 35 s.

**Test.** `analysts_never_see_a_fork_that_0_2_0_left_half_loaded`, on a fixture that 0.2.0 wrote. It checks that the fork goes by itself, and is not there at the moment of the update.
