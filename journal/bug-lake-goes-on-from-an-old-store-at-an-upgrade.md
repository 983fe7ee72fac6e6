# At an upgrade from 0.2.0, the lake goes on from an old store (open)

**Found by** the tester of the fixes of edges and reseeds, with two cases that need the binary of 0.2.0. Both are left over from
[the bug that such a store went unnoticed](bug-store-put-back-at-an-upgrade-from-0-2-0-goes-unnoticed.md), and its fix made neither.

| Case | How it shows |
| --- | --- |
| `wrong_snapshot_ids_are_reused_after_an_upgrade_on_an_old_store` | The newest id fell from 46 to 20, even after the reseed. Snapshot 46 got another answer, and a feed after it missed acknowledged writes with no error |
| `stop_upgrade_on_an_old_store_does_not_resume_with_the_newest` | When the store's newest copy is put back, the lake stops and asks for a reseed. Homes serve |

**Cause.** A gap counts against its group alone. The lake never counts as behind, so a reseed makes no jump, and a `head` with no lineage makes none at the start. Groups with no
gap ship, and the gap itself is committed, so the cluster hears of snapshots that the newest copy lacks.

**Not attempted,** for lack of time to test a change to how the lake starts.

**What a fix would take.** Commit nothing on a `head` of 0.2.0 until every group has been compared, and count any gap as a store that is behind, which already stops commits and
makes the reseed jump. A group that is away would then hold up the whole lake at an upgrade. Making the first commit on such a `head` jump would mend the ids alone.

**Tests.** `snapshot_ids_jump_after_an_upgrade_from_0_2_0_on_an_old_store` and `an_upgrade_from_0_2_0_on_an_old_store_resumes_with_the_newest`, on a fixture that 0.2.0 wrote. Both are expected to fail.
