# Three stops that this round's fixes made (open)

**Found by** the tester of those fixes, a model. No mend has been tried for any. The fixes stay, as each old bug needed less to go wrong.

| How it shows | Cause | Test |
| --- | --- | --- |
| One member's disk is full, 40 MB are written, and the leader dies. The group elects nobody and serves no reads, although the manual says that reads go on | `goes_without` lets the full member fall behind by more than it can store, so no new leader can commit. Before, the one full disk stopped all writes | `stop_reads_stop_when_a_leader_dies` |
| A link is cut during one group's large write. Another group then waits 40 s and refuses a lone large write | `LogMemory::upkeep` keeps the whole promise while any chunk is staged, and `Asking` waits for every member that has no room | `stop_one_cut_link_refuses_large` |
| After any erasure, a lake node that starts deletes the early spares of shared files that are in use | `delete_returned_by_name` dooms every spare from before the process's first look, and `sweep_early_spares` spares only fresh files and pins. Before, those files had no spare | `stop_restart_deletes_new_shared` |

For the last, counting the shards' shared files as used would do, if a purge sweeps again after it has rewritten them. That was not checked.
