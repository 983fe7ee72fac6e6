# The newest folders gave in one at a time to old copies that only waited

- **How it showed:** A group waited on old copies for a lake node, and its newest folders came back one by one. A write that only two of
  them had was lost.
- **Cause:** A lone member kept such entries only until the others had asked for its vote or floor for 5 s, so that the group could get a
  leader and ask a witness. Stopping the second edge to swap its folder began that time.
- **Fix:** It never drops them for an incarnation that has not been vouched for. It answers with the floor that it would have without them, so
  the other two can elect a leader. If they have needed its vote for 5 s, they give way instead, which loses nothing, as they have served nothing.
- **Not taken:** Holding out for ever. With the third member declared dead, the group would have no leader.
- **Cost:** A member that gives way is copied afresh, and leaves a folder in `parted/`.
- **What is left:** If a lake node vouches for the old copies first, the write is lost like any that no witness heard of.
- **Tests:** `loss_newest_folders_give_in_one_at_a_time`, `a_write_that_two_of_the_newest_folders_have_outlasts_their_slow_return`,
  `old_copies_that_restart_beside_one_of_the_newest_folders_ask_the_lake_without_it`, and the simulation's ending `NewestReturnsToCopiesThatWait`.
