# One full disk made all its groups refuse writes

**Found** by a tester of 0.5.0, a model. One of four edges had its disk filled, and its groups answered `BUFFER_FULL` for good. They took writes again as soon as that edge was killed.

**Cause.** A follower can't refuse entries, so it reports its room and its leader refuses writes that wouldn't fit. Nothing asked whether the group needed that follower.

**Fix.** An edge calls its disk full when less than an eighth of its reserve is left for writes, and the other voters of one of its groups each have a whole reserve left. It then leads nothing,
and leaders send it neither entries nor copies, and ignore its reports. They do so only while a majority with room answers. Otherwise it is sent everything again, and writes are refused as before.
The driver replaces it after `edge.replace_after_seconds`, and `status` names it.

**Dropped.**

- Ignoring its reports and still sending it entries. It would use up the reserve and the ballast, which its checkpoints need in order to free anything.
- Having the follower drop the entries. Each later append would then be rejected and sent again.
- Waiting until nothing is left. Writes are refused once they don't fit, so a disk can stay a few bytes above zero for ever.

**Costs.** Meanwhile new writes are on two disks, as when a member is down, and a member that stays full for long needs a copy. A transaction larger than an eighth of the reserve, which is
64 MiB on a disk of 4 GiB or more, can still be refused for one member's sake. A follower whose *buffer* is full still refuses writes, since the others' are about to fill too. It needs cluster version 5.

**Tests.** `members/promise_one_full_disk_refuses_every_write_of_its_groups_beside_a_spare`, `members/promise_status_names_a_full_disk_and_a_spare_replaces_it`, `a_group_takes_writes_beside_one_full_disk_whose_member_later_catches_up`,
`a_full_disk_refuses_writes_again_once_its_group_needs_it`, and `a_member_whose_disk_alone_is_full_is_sent_nothing_until_it_is_needed_or_has_room`.
