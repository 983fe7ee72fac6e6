# A full store kept the replaced files of a resharding, and of a dead node

- **Found by:** an independent tester, which was a model. The dead node was its lead.
- **How it showed:** The lake stayed stopped past a quota, though deleting files whose grace was over would have freed it.
- **Cause:** Both deletes waited for a commit. An inherited file was left to the sweep, which waits for the fence. A dead
  node's shards pass to others only in `head`.
- **Fix:** The heir in which an inherited file's grace ends last deletes it. A file that was committed and replaced can't be
  offered again, so the fence protects nothing there. A node whose puts fail deletes what is due in every shard.
- **Cost:** A shard reads the other heirs' manifests whenever inherited files come due in it.
- **Tests:** `stop_full_store_never_frees_files_from_before_a_resharding` and `stop_full_store_keeps_a_dead_nodes_replaced_files`.
