# A returning member needed the room twice (open)

- **Found by:** Independent testers, which were models.
- **How it showed:** It dropped its copy every 16 s, for ever.
- **Cause:** A copy is built beside the old replica.
- **Tried:** After two copies in a row had failed for lack of room, the member deleted its replica, if every other voter was fit and the sender had met no damage.
- **Why that was undone:** The tester of the fixes lost an acknowledged row. The sender reads only the blocks that the member lacks, so it had checked none of those
  that the deletion destroyed. A fix needs a whole audit of a sender first, as a drain has.
- **Tests:** `stop_returning_member_never_catches_up_as_its_copy_needs_room_twice` is expected to fail. `a_member_with_no_room_for_a_copy_keeps_its_old_replica` and
  `loss_member_that_makes_room_for_a_copy_deletes_the_last_sound_page` guard against the loss.
