# An edge whose disk hangs stands aside

**Problem.** Raft's heartbeats need no disk, and followers commit without the leader's. So an edge whose disk had stopped answering stayed
ready and went on leading, while its databases' cold pages could not be read. As a follower it fell behind the log, was offered a copy
that it never took, and its peers held up to 2 GiB of log for that copy. Two cases showed it, with a library that made the calls wait.

**Design.** The real disk numbers its calls, and says which is the oldest that has not returned. Raft looks at each heartbeat, and times that
call by the clock that leaves out pauses. Each node tells its peers the longest wait of the last 5 to 10 s.

A disk is hung if that wait is 3 s or more, and a majority of a group have waits under a third of it, and one of those is ready. The
node then fails `/ready`, hands over, and counts as down for the placing of spares. A leader holds no log for a copy to a member whose
wait is 3 s, and starts no copy to one whose wait is 15 s.

**Options that lost.** None was built.

- *A limit on the node's own wait.* A busy volume that three edges share would take all three out at once. A ratio can't set aside the member with the quickest disk.
- *Handing over whenever one peer is sound.* A vote must be synced, so with two disks hung nobody could be elected, and reads that the old leader still serves would stop.
- *Timing jobs.* A job may be a long statement or a whole checkpoint, so its age says little about the disk.
- *Ending the process.* A thread in uninterruptible sleep keeps it from ending, and a stall of a few seconds would cost a restart.

**Cost.** Two uncontended locks for each call that may wait for the disk. Reads from the kernel's cache take none. One sync of over 3 s on one
member costs a handover and one back.

**Limits.** Requests that already wait for the disk are not sent elsewhere. If the serving thread itself meets the disk, the node falls silent,
and is treated as one that is paused. A disk that answers every call within 3 s is not noticed.

**Tests.** The edge's scenarios in `hung_disks.rs`, two cases in `tests/cases/cluster`, and a fault in both the simulation and the fault run. For the
latter, an edge of a dev cluster makes its own disk hang while a file beside `cuts.json` exists.
