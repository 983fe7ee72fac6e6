# Disks that fail to read, or to sync

## The problem

Checksums caught wrong bytes, but an `EIO` was an error like any other. On a leader's page file it made
databases `UNAVAILABLE` beside two sound copies. On a log segment it stopped the node from starting.

A failed sync stopped the node, which looked safe. But Linux then marks the pages clean and keeps them.
The restarted node read the frame, synced it without error, and acknowledged what its disk didn't have.

## Reads

| Option | Catch |
| --- | --- |
| A new kind of fault, with its own repair | Every reader needs a second path |
| Treat the whole file as lost | Throws away what may be the last sound copy of the rest |
| **Read again 4 KiB at a time, with zeros for what fails** | Checksums fail, and the usual repair follows. We found no catch then, but [a checkpoint stored those zeros](bugs/checkpoint-stores-a-failed-read.md) |

A segment that had such a block is never used again. Repair can't cure a disk that reads nothing, so a node that
finds new errors in three different seconds leaves the leading to others, until it has gone a minute without.

## Syncs

| Option | Catch |
| --- | --- |
| Drop the file from the kernel's cache | It is only advice, and the process may die first |
| Direct I/O | Aligned frames, and some file systems refuse it |
| **Write the last frame again at each start** | One write and one sync |

Only the last frame can be in doubt, since each is synced before the next is written. If writing it again fails
too, the start fails. The first version dropped the frame as torn instead, and one seed in 6,500 lost a write that
way: the frame had been acknowledged, and the sync failed on two members as they restarted. The cache is also dropped after a failed sync, but nothing rests on that. Packs and ledgers
need no such care: a checkpoint names only bytes that were synced without error.

The least kernel was 5.8 while checkpoints used `syncfs`, which reported no failed write before that. Now each file
is synced by itself. Linux 4.13 began to report a failed write to every descriptor that was open, but hid it
from one opened later, as ours is for a spool file that has arrived with a copy. 4.17 mended that ("errseq: Always report a
writeback error once"), and is the floor. We have not run on a kernel that old.

The simulated disk keeps what a failed sync lost readable until its power is cut, and refuses to change a part of a
bad block, as the kernel does. With the planted bug `trust-the-cache` a test loses an entry. Neither fault has been
tried on a real device.
