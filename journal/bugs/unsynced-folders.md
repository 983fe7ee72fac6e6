# A power cut could take `cluster.toml`, or a new node's folder

**Found by** the review of 0.3.0.

**How it showed.** `loss_power_cut_after_init_empties_configuration` and `loss_power_cut_takes_folders_of_new_edges`.

**Cause.** `init` wrote the file in place and never synced it, and nothing synced the parent of a new folder.

**Fix.** `init` replaces the file atomically, and keeps its permissions and any link to it. New folders are synced
into their parents.

**Data that it reached.** None that can be mended.

**Cost.** None.

**Test.** The two cases.
