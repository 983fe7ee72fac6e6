# Each node went by the settings that it had started with

**Found by** the tester of membership.

**How it showed.** A longer retention was ignored, one lake node's shorter one expired history, and a region that was
listed as spanning didn't span: `loss_longer_retention_is_ignored_and_history_expires`,
`loss_one_lake_nodes_shorter_retention_expires_history` and `loss_region_listed_as_spanning_does_not_span`.

**Cause.** A reload took only new nodes, and nothing compared one file with another.

**Fix.** A reload takes the retention, the grace and the spanning regions. Lake nodes and the driver ask every node
for its own every 2 s, and use the safest. Until one has heard from all that are needed, it expires nothing and brings
no spread group home. `status` names files that differ, edits that wait for a restart, and files that can't be read.

**Data that it reached.** History that has expired is gone. Groups spread as soon as any file lists their region.

**Cost.** A lake node that starts while a needed node is down expires nothing until that node returns or is declared
dead. A shorter retention holds only once every file has it.

**Test.** The three cases, which no longer accept a mere word in `status`, and
`groups_come_home_only_once_every_node_is_known_not_to_list_their_region`.
