# An upgrade from 0.1.0 waits for a drained edge (open)

- **Found by:** the tester of the operator's tools, with `stop_update_from_0_1_0_waits_for_a_drained_edge`, which needs 0.1.0.
- **How it shows:** If 0.1.0 drained an edge and that is gone, its former groups elect nobody after the upgrade, until it is declared dead.
  0.1.0 did the same at any restart of all its nodes. Nothing is lost.
- **Cause:** A member that restarts waits for every former member whose removal it can't prove to be committed. Since 0.2.0 a leader
  proves that by restating the members. 0.1.0 didn't.
- **Considered, and not built:** Taking later entries as proof. A leader appends them before the removal commits, so they prove nothing,
  and the edge that left may hold what an old disk has lost. The catalog can't say either, since it waits too.
- **Also considered:** Not waiting once every remaining member shows the removal in its log. The edge that left may still lead, and count an
  acknowledgement that a member's old disk has forgotten. With one more it would commit an entry that only one member holds.
- **Test:** `a_group_comes_back_without_a_member_whose_removal_was_never_restated`, in `replication`, is expected to fail.
