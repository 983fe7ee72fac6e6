# The lake keeps the time of a clock that was fast

**Fixed** by [one time for the cluster](../cluster-time.md), to which a lake node's clock is clamped. Snapshots that are already dated ahead stay so.

**Found by** the tester of the core. A lake node's clock was 14 minutes fast for 3 s. Afterwards `now()` at the newest snapshot stayed at that time, so "the last 5 minutes" had no rows. `status` passed. No data is lost.

**Cause.** A snapshot's time never falls, and the committer takes it from its own clock, which it compares with no other.

**What was weighed, and not built.**

- Bounding a snapshot's time by the steady clock since the last commit. A clock that was slow and is then mended would never catch up, and a node that starts with a fast clock has nothing to go by.
- Bounding it by the times in the groups' shipments. A commit need have none, as with compaction or while edges are cut off. The fence for orphans and the size of a jump rest on the same time, so one that is too early is unsafe.
- Capping `now()` at the answering node's clock. One snapshot would then have several answers.

**What a fix would take.** Lake nodes would compare their clocks with the edges', as a group's members do, and one that is out would not commit. That is a change of the protocol.

**Test.** `wrong_lake_clock_freezes_now_after_it_is_mended`. Its control passes.
