# A shard can't be loaded again beside a damaged shared file (open)

- **Found by:** an independent tester, which was a model.
- **How it showed:** With one bit flipped in another app's value, the lake went on. After a resharding or a lake node's restart, a sound app's query got `NOT_YET`.
- **Cause, from reading:** The file also holds its databases' positions, under the same checksum, and a shard needs those to start.
- **Still open.** No fix has been tried.
- **Test:** `stop_reshard_or_restart_beside_a_damaged_shared_file_stops_the_lake`, which is marked.
