# A catalog that was put back went unnoticed, as does a group that lost only its last writes (partly open)

- **Found by:** the review of vouching.
- **How it showed:** If the lost writes had not reached the lake, the old catalog served, and could give a name out twice.
- **Cause:** Groups leave their marks with the catalog, which had nobody to leave its own with.
- **Fix:** While the lake is late, the catalog's leader leaves its mark in every other node's memory, every 2 s. It asks them
  before it serves again. A reseed keeps such a catalog's rows if they are still newer than the lake's.
- **Cost:** A catalog whose members have restarted waits up to 1.5 s more if a node is silent.
- **Test:** `a_catalog_that_lost_writes_which_the_lake_never_had_stops_until_it_is_reseeded`.

**What can't be fixed from a disk's bytes.** Take two histories. In one, a region is cut off, idles and restarts. In the other, it is cut off,
acknowledges a write, and is put back to the copy from before that write. Every disk and every message is then the same in
both, so the group must act alike. To refuse in both is to need an operator after each power cut, who knows no more. To make
them differ, a node outside the group must hear of each write before it is acknowledged, and a region that is cut off then
takes no writes, against P9. Marks only shorten the time, to 5 s, in which a lost write leaves no trace.

**Checked independently.** The argument stands for a disk that is put back block by block. The two histories then have the
same bytes and messages, and only a witness outside the group, told before each acknowledgement, could part them, against P9. It does
not stand for a folder that is put back as files, as by `cp`, `tar` or the test itself. Such a copy has new inodes and times of birth, which
a power cut doesn't change. A node could note those in its folder, and a group whose members all find them changed could wait for an
operator's `vouch`, whatever the lake says. That costs one command after moving all three disks at once.
[That part is fixed](copied-folders-unnoticed.md).

**Test.** `a_group_that_lost_writes_which_no_other_node_heard_of_serves_no_old_rows`, marked as expected to fail.
