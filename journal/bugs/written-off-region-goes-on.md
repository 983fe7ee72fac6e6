# A region that was written off while cut off goes on taking writes

Found by the review of the manual's caveats. Cases: `loss_written_off_group_acknowledges_writes`.

**Fixed** by [a lease](../lease.md). What follows was the argument against one. It holds only for a region that loses the
lake and the catalog together, and that region now stops after an hour.

**Why no fix seemed possible.** From inside, a region that has lost every link sees the same
silence whether or not it has been written off, so it must act alike in both cases. If it goes on, a former home
acknowledges writes, against P3 and R7. If it stops after some time, which is what any lease from outside amounts to, it
refuses reads and writes in a plain outage while its buffers have room, against P9 and R2. No length of lease helps,
since a quiet region may never fill its buffers, and reads must go on even then. From outside, a region that is cut off
looks like one that is destroyed. So a write-off that waited for the region's consent could never recover a destroyed
one, and one that gave the databases new ids would break R7 too. Only something outside Tidewater can close the gap, by
switching the machines off, and the command now says so without prompting. The harm is bounded too: a node that answers
can't be declared dead, a new write-off is refused while the group has a leader in reach, one that has begun is always
taken up again, and the group stops once it reaches the lake or the catalog. What it acknowledged stays on its disks,
`status` reports it, and `db export --written-off` gives it back.

**Test.** The case, which now needs the write-off to succeed.
