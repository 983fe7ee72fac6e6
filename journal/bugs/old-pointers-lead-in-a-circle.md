# After a reseed, a node followed old pointers for ever

- **Found by:** the tester of the operator's tools.
- **How it showed:** A group that was put back pointed to where the database had once gone, which pointed back. A node that had
  the name cached there never reached the database again.
- **Cases:** `stop_node_follows_old_pointers_for_ever_after_a_reseed`.
- **Cause:** A pointer backwards was taken for a move that was about to end, however long it lasted.
- **Fix:** After a second of that, the name is looked up again, as for a group that is out of sight.
- **Data that it reached:** None.
- **Cost:** A request that waits over a second for such a move makes a lookup.
- **Test:** `a_name_is_looked_up_again_if_a_group_goes_on_pointing_backwards`.
