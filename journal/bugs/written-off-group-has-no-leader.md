# A written-off group could elect no leader, so its writes could not be exported

- **Found by:** a run of CI.
- **How it showed:** After the region returned, `db export --written-off` got `NOT_FOUND` for good, in one run of six.
- **Cases:** `loss_written_off_group_is_moved_and_erased`.
- **Cause:** The export needs a leader, and a member makes no majority with one that it has been told is dead. The word
  may reach an edge late, as its link heals, or before its own death if a region goes one edge at a time. Two members
  that returned without the third also waited for its floor for ever.
- **Fix:** Members that know of the write-off tell each other, count each other again, and wait at most 3 s for a silent
  one. None of them is vouched for, so the leader that they elect serves no client.
- **Not taken:** Reading one member's copy with no leader. After a restart it doesn't know which entries are committed.
- **Data that it reached:** The writes were on the old disks all along.
- **Cost:** None. The export still needs two of the group's three members, and an operator's word if it is only two.
- **Tests:** `a_written_off_copy_is_exported_though_its_members_know_of_deaths_or_one_is_gone`, and
  `a_majority_of_a_written_off_group_elects_a_leader_whoever_was_declared_dead` in the seeded Raft tests.

**What the fix broke.** The tester of the fix found that a lagging member and an emptied one elected a leader without the third,
which then followed it and lost an acknowledged write (`loss_written_off_group_elects_without_its_only_full_member`). A silent
member is now passed over only once a majority with logs has answered. With one disk left and another emptied, the export waits
for the third.

The tester of the operator's tools then found the same loss with an old disk in place of the emptied one
(`loss_written_off_group_elects_beside_an_old_disk`). Two members can't tell that from two sound disks, so they now pass over the third only after
`tidewater cluster vouch`, which makes that very promise. Keeping the third's log from being overwritten would not do: the two would by then have applied entries
of their own at those places. Writes that were overwritten before this fix are gone.
`a_written_off_group_waits_for_a_member_that_may_have_the_only_copy_of_a_write` shows it in the seeded Raft tests.

**What a leader then did.** A run of CI found that a replacement which was planned before the write-off was carried out once the
group had a leader again. That took the group off one of its old disks, and the export then failed, in about one run of twelve of the
test above. Neither the driver nor the leader now changes a written-off group's members.
`a_written_off_group_carries_out_no_replacement_that_was_planned_before`, which is seeded, fails every time without the leader's half.
