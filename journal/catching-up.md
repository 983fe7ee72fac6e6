# Catching up by what differs

**The problem.** A member that had missed more log than the leader keeps got a copy of the whole group. The leader kept the log since
that copy's checkpoint in memory, and dropped the copy once that reached 2 GiB. Under writes a large group's copy so began again for ever.
A change of leader, or 15 s of silence, also began it again from nothing.

**The design.**

- A block's revision is that of its last edit, and so is the same on every member that has it. The leader offers blocks by file, number,
  revision and length, and spool files by their lists, in the chunks that carry the pieces. The answer says which to send.
- The member's draft begins as its own last checkpoint, with hard links to its packs. Packs only grow, so the two can share them, and the
  swap at the end is the one that copies always had. Only the blocks that were brought are read again before it.
- A copy is no longer dropped for the log that it holds. The leader lets that log go, the member installs the copy all the same, and the
  next round brings what changed. Each round is durable progress, and only the last needs the log.
- The leader keeps only the packs of the checkpoint that it is sending. It used to delete none during a copy, which a long round could not afford.
- The draft outlasts its attempt for ten minutes, so another attempt or another leader goes on from it.

**Not taken.** Reading the log for a laggard from the disk. It costs what was written, and not what differs, and any bound on it leaves the
same cliff. Changing the member's replica in place: it would be neither old nor new meanwhile, and may be the last sound one.

**Numbers.** In the edge's scenarios, a group with 6 MB of rows takes 384 messages to copy whole. A member that missed 20 updates of
50 rows catches up in 6.

**A wrong guess.** Resuming at first saved an empty member nothing. It left its group after 10 s without a call, and its draft went too.
It now stays while it has one.

**What it costs, and what is left.** A block is 64 KiB, so small writes all over a group make a large difference. The leader still reads all
its files before a first round, and the member after each. Damage in a block that the member keeps is repaired after the copy, and no longer
replaced by it. A member that restarts loses the round that was under way. On a file system without hard links, every round is whole.
