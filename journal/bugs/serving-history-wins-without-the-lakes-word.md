# A history that serves wins without the lake's word (open)

- **Found by:** A model, by reading `History::is_later`.
- **How it shows:** A group is put back to before writes of which the lake never heard, is vouched for, and serves. A folder that has those writes
  then returns, and is set aside whole in `parted/`.
- **Why no rule here brings the writes back:** They were lost to clients when the old copy [began to serve](put-back-catalog-unnoticed.md). By the time that the folder returns, both
  histories have acknowledged other writes at the same positions, so no one log can have both. All that is left to choose is where the loser waits, and who is told.
- **Tried, and undone:** A member that may have acknowledged writes after the fork disputed the serving history, and gave nothing up. That passed the test below, and failed nine
  other scenarios. It kept out members that return after a reseed or a rebuild, and those of groups that had been idle, since the log doesn't say which entries were a client's.
  Three of the nine have the very steps of the test below, and demand the folder in `parted/`. Each such group also ran on two members, where any restart stops it, until an operator
  moved the folder aside by hand. Stopping the serving members instead would let one old disk stop a sound group.
- **Mended:** Only a line in the edge's log told of it. From cluster version 3 on, `tidewater status` warns of each folder in `parted/`, and says that it may have acknowledged
  writes. The case `loss_replica_that_is_set_aside_lacks_its_last_writes` checks that.
- **Test:** `a_history_that_serves_does_not_oust_writes_of_which_the_lake_never_heard`, which is expected to fail.
