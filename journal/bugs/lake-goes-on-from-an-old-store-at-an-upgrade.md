# At an upgrade from 0.2.0, the lake goes on from an old store (partly open)

**Found by** the tester of the fixes of edges and reseeds, with two cases that need the binary of 0.2.0. Both are left over from
[the bug that such a store went unnoticed](store-put-back-at-an-update-from-0-2-0-goes-unnoticed.md), and its fix made neither.

| Case | How it showed |
| --- | --- |
| `wrong_snapshot_ids_are_reused_after_an_update_on_an_old_store` | The newest id fell from 46 to 20, even after the reseed. Snapshot 46 got another answer, and a feed after it missed acknowledged writes with no error. Fixed |
| `stop_update_on_an_old_store_does_not_resume_with_the_newest` | When the store's newest copy is put back, the lake stops and asks for a reseed. Homes serve. Open |

**Cause.** A gap counts against its group alone. The lake never counted as behind, so a reseed made no jump, and a `head` with no lineage made none at the start. Groups with no
gap ship, and the gap itself is committed, so the cluster hears of snapshots that the newest copy lacks.

**Fix of the ids.** The first commit on a `head` of 0.2.0 names the cluster and jumps, as after any other restart of every lake node.

An emptied store had the same fault, with no `head` to jump from: a new lake is founded before any group has said how old it is. So a reseed takes a lake for behind if it lacks the
catalog, and the catalog is of 0.2.0 and has had no receipt. It marks all ids so far as reused, and jumps as if the lost lake had begun in 1970. Until that reseed no time is complete,
and `status` asks for it. An edge with such a group tells a lake node that there has been a lake, so the new one is founded with that jump, and no lost id is given out meanwhile.
Founding no lake at all was tried first. Nothing could then vouch for the groups, so homes stopped too.

**Cost.** Ids have a gap after an upgrade from 0.2.0, as they do after one from 0.3.0.

**Still open: the stop.** The lake would have to commit nothing on a `head` of 0.2.0 until every group had been compared, so one group that is away, or one damaged shard, would hold up the
whole lake at every such upgrade. That is a commoner stop than this one, which a reseed ends.

**Tests.** `snapshot_ids_jump_after_an_update_from_0_2_0_on_an_old_store` and `snapshot_ids_jump_after_an_update_from_0_2_0_on_an_emptied_store`, on a fixture that 0.2.0 wrote.
`an_update_from_0_2_0_on_an_old_store_resumes_with_the_newest` is expected to fail.
