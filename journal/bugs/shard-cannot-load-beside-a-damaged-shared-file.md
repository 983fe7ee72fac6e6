# A shard can't be loaded again beside a damaged shared file (partly open)

- **Found by:** an independent tester, which was a model.
- **How it showed:** With one bit flipped in another app's value, the lake went on. After a resharding or a lake node's restart, a sound app's query got `NOT_YET`.
- **Cause, from reading:** The file also holds its databases' positions, under the same checksum, and a shard needs those to start.
- **Fix for a resharding:** It first loads every shard as its heirs would, past the node's cache, and is refused with the file's name if one can't be. That costs one more read of the positions.
- **A wrong guess:** That the check had failed, when the test had damaged the file before its commit. Damage that comes after the check is a restart's case.
- **Still open:** A restart. To pass over the file would give its databases older positions. The lake would then take a record that an edge sends again as new, or wait for records
  that edges have dropped. To hold back only the file's range of databases would still stop their groups' time, and so every query of the present. A second copy of the positions is a new format.
  No code for those has been tried.
- **Tests:** `stop_reshard_beside_a_damaged_shared_file_stops_the_lake`, and `stop_restart_beside_a_damaged_shared_file_stops_the_lake`, which is marked.
