# Catching up by what differs

## The problem

A member that had missed more log than the leader keeps got a copy of the whole group. The leader kept the log since that copy's checkpoint in
memory, and dropped the copy once that reached 2 GiB. Under writes a large group's copy so began again for ever. A change of leader, or 15 s of
silence, also began it again from nothing.

## The design

- A block's revision is that of its last edit, and so is the same on every member that has it. The leader offers blocks by file, number,
  revision and length, and spool files by their lists, in the chunks that carry the pieces. The answer gives the member's own revision of
  each that differs. Every page has a revision too, so only the later pages go, without their zeros.
- The member's draft begins as its own last checkpoint, with hard links to its packs. Packs only grow, so the two can share them.
- Each block is checked as it is read and as it arrives. Either end reads all its files only once that has found damage.
- The leader keeps the log while it sends a copy, and then for as long as the member answers and advances. Past 256 MiB it frees the
  entries' data, and reads it back from the shared log's segments, one at a time and never while the member's checkpoints are behind.
  A segment that is damaged costs the member a copy.
- That log may take 16 GiB, or half of the disk's room. Past that the leader lets it go, the member installs the copy all the same, and
  another round brings what changed.
- The leader keeps only the packs of the checkpoint that it is sending. The draft outlasts its attempt for ten minutes, so another attempt
  or another leader goes on from it.

**Not taken.** Keeping the log on the disk for a member that is away. It costs what was written, and not what differs, and the member may never
return. Changing the member's replica in place: it would be neither old nor new meanwhile, and may be the last sound one.

## Wrong guesses

- **That rounds alone would end.** The last one needs the log. That was held in memory, and only for 2 s after the copy was installed, so a member
  with more to replay was stranded again. And a round reads a block of 64 KiB for each small write, so with a large working set it never gets short.
- **That blocks were fine enough.** After the end of a load and a minute of the real app, an edge was sent 553 MB, where a whole copy was 641.
- **That resuming helped an empty member.** It left its group after 10 s without a call, and its draft went too. It now stays while it has one.

## What each change gained

`tidewater bench --traffic app --databases 600 --rate 500 --seconds 24 --seed 1` with `--scenario late-return --absence 20` and with
`--scenario rebuild`, on a machine with two to four times as much work as cores. There is one run before and two after. Reads include the traffic's.

| | Before | After | From |
| --- | --- | --- | --- |
| A late return: MB sent | 553 | 184, 246 | Pages in place of blocks |
| MB read by all three edges | 1,730 | 888, 1,010 | No passes before and after |
| Seconds until it is a full member | 6.0 | 3.8, 4.5 | Both |
| A rebuild: MB sent | 641 | 593, 541 | No zeros |
| MB read | 1,060 | 459, 425 | No passes |
| Seconds until it is a full member | 3.5 | 2.9, 3.2 | Both |

Those late returns also brought the end of the preload, which the edge's own checkpoint lacked. The scenario now has it checkpoint first. In one such
run it was sent 35 MB, where each survivor had written 37 MB of packs meanwhile, and it was a full member in 2.9 s.

The last rebuild copied at 575 MB/s, or 1.7 s a GB. The other 2 s are the start, the log's replay and the second for which a member must keep up.
The log on the disk changes nothing at this size.

## What it costs, and what is left

A changed block is still read whole at both ends, and written whole. What the member had applied since its own last checkpoint is sent again. Damage
in a page that the member keeps waits for the routine check. A leader that restarts reads all the log that it had kept, though it holds none of it
in memory. A new leader has kept none, so it begins another round. A member that restarts loses the round that was under way. On a file system
without hard links, every round is whole.
