# A returning member needed the room twice

- **Found by:** Independent testers, which were models.
- **How it showed:** It dropped its copy every 16 s, for ever.
- **Cause:** A copy is built beside the old replica.
- **Tried, and undone:** After two copies in a row had failed for lack of room, the member deleted its replica, if every other voter was fit and the sender had met no damage.
  The tester of the fixes then lost an acknowledged row. The sender reads only the blocks that the member lacks, so it had checked none of those
  that the deletion destroyed.
- **Fix:** After those two copies, the member audits the other voters as a drain does. Each must have applied more than the member's log holds, and have read
  all its files and mended them, while the member can still lend to it. Once two say so within 2 s, the member starts empty. The messages are those of 0.4.0.
- **Cost and limits:** Two members read all their files of the group, and the next copy is whole. While one of them is down, or has damage that nobody can mend,
  the member keeps its replica and stays behind.
- **Tests:** `a_member_with_no_room_for_a_copy_keeps_its_old_replica_until_two_others_prove_whole` and `a_member_that_makes_room_for_a_copy_first_lends_its_last_sound_page`.
  They replace `a_member_with_no_room_for_a_copy_keeps_its_old_replica`, which demanded the bug. The cases are
  `stop_returning_member_never_catches_up_as_its_copy_needs_room_twice` and `loss_member_that_makes_room_for_a_copy_deletes_the_last_sound_page`.
