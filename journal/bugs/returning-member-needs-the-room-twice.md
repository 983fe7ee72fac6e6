# A returning member needed the room twice

- **Found by:** Independent testers, which were models.
- **How it showed:** It dropped its copy every 16 s, for ever.
- **Cause:** A copy is built beside the old replica.
- **Fix:** After two copies in a row have failed for lack of room, the member deletes its replica and returns as an empty one. It does so only if the copy continues that replica's history, its sender has met no damage, and every other voter, of at least two, is heard and fit.
- **Cost and limits:** Until the copy is stored, the old replica can't lend a page that both others have damaged.
- **Tests:** `a_member_frees_its_old_replica_for_a_copy_only_while_both_others_are_there`, and the case `stop_returning_member_never_catches_up_as_its_copy_needs_room_twice`.
