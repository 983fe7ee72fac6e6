# Pages, checkpoints and copies

This is the store of 0.1.0 and 0.2.0. [Packs](packs.md) have since replaced its files, its torn pages and
its copies of them. The rest still holds.

## The problem

A node holds 100,000 databases or more, three times over in its region. An idle one may cost 500
bytes of memory, a follower should do next to nothing for a write, uncommitted pages must never
reach the disk, and damage must be told from a torn write.

## Where pages live

| | Memory for an idle 60 KB database | Catch |
| --- | --- | --- |
| One log-structured file, with a page table | 240 to 480 bytes for the table alone | A cleaner, or a table on disk |
| An embedded LSM store | None | Compaction rewrites every page several times |
| **A file for each database** | None | An open and a few writes for each database at each checkpoint |

The early prototypes had found 500,000 plain files fine, so the first two stayed on paper.

## No overlay

The plan had a cache of committed pages, with an overlay of uncommitted ones. It is simpler to have
no committed cache at all. Every member queues committed deltas, as slices of log entries that are
in memory anyway, and a checkpoint replays the queue over the file. The leader alone has a cache,
which holds the newest pages, committed or not, and is never written anywhere. Uncommitted pages
can't reach a file because no code leads there. The price is that the leader patches each page twice.

## Torn or damaged

Checkpoints write in place, and replay mends a torn page. But replay builds on bytes that it can't
check, so it would also turn real damage into a page with a fresh, valid checksum. So the leader
logs each page's checksum with its delta, 4 bytes a page. If the replayed page matches, it is right,
whatever was underneath. That also catches replicas that have drifted apart.

A whole file that is older than its checkpoint, as after copying a running node's folder, has only
valid pages. The header's revision catches that.

## Copies are torn checkpoints

A lagging member needs a consistent copy of thousands of busy databases. Snapshots, or pausing
checkpoints, would both cost memory for as long as the copy takes. But a file that is read while it
is written is just a torn file. So the leader sends its last checkpoint and then its files as they
are, and the log since mends them. The one rule: the receiver doesn't checkpoint until it has
applied as far as the sender had at the end, or it would take newer pages for damage.

That point was first a log index. After a restart it is the end of the node's own log, and if a new
leader cuts that tail off, a quiet group such as the catalog's might not reach the index for days,
and would pin the shared log. It is now a term and an index, so any later term settles it.

The first version sent the files unchecked, on the grounds that a damaged page keeps its bad
checksum and is repaired when it is read. The simulation showed why that is wrong: after two
replacements every member had the leader's flipped bit. Scrubbing before the copy cut that to one
seed in about 60,000, where the bit flipped between the scrub and the read. Now the sender also
checks each piece as it reads it, and the receiver scrubs what it got.

## Repair

Throwing the group away and fetching a copy is less code, but fails when each member has one bad
page. Pages are fetched in blocks of 256 instead. Any revision between the file's and the committed
one will do, again because of replay. The asker names the revision: a peer that always answered
with its newest would, for a busy database, always be ahead of a follower.

That rule turned away a member that had been down for long, though it might have the last sound
page and was about to be overwritten by a copy. Most damage spares the 12 bytes after the page, so
an older page is now taken if it matches the checksum there.

## A copy is mended before it replaces anything

Lending before a copy only works if the leader knows of its damage, and the laggard is fit to lend.
Neither need hold. A laggard that went down as leader ends with an entry that never commits, so it
takes its own files to be unsteady and lends no page. After 15 s the copy goes anyway. Three scenarios
lost acknowledged writes that way, each with the same damage on two members: a page, a whole file of an
idle database, and a spooled record in a file of which the laggard had only the start.

| Option | Catch |
| --- | --- |
| Refuse a copy with known damage | The group may never commit again, and unknown damage still passes |
| Keep the old replica as a lender until the new one is whole | It is files plus a log that Raft drops, so it needs a checkpoint of its own, and a new format |
| **The receiver reads the whole copy, and mends it from the old replica before the swap** | One more read of each copy, unless the member was empty |

That depends on nothing that the leader knows, and on no timeout. The copy's checkpoint says which of
the laggard's entries are committed. The sender is told to wait meanwhile.

An old page is taken only if its database has not changed since, or it matches the checksum beside the
damage. If both members have lost that checksum too and the database has changed, nothing says whether
the page is stale, and a guess could give wrong rows. The simulation harms only one member in a storm, so
it runs this code but doesn't depend on it: the three scenarios do.

## Nobody leaves before an audit

A leader that has just restarted can't check its files before it commits, and may need a copy to
commit, so some copies go unchecked. The first guard held back removals while the *leader* was in
doubt, for ten minutes at most. Reading it again showed five ways round it:

- It said nothing of the other members that stay, nor of the new one.
- It was forgotten at a change of leader, and was off until the first upkeep.
- A block counted as repaired when any peer answered, even one that had the same page damaged. So
  "no repair is pending" could be true of a damaged file.
- Repairs weren't synced, on the grounds that damage is found again. The lender may be gone by then.
- The scrub skipped files that a move was still filling, and never went back to them.

| Option | Catch |
| --- | --- |
| Never send an unchecked copy | The group above never commits again |
| The leaver keeps its files after its removal, and still lends | Nobody knows when a drained machine may be switched off |
| **Every member that stays proves itself whole first** | A full read on three members for each change, and a change that waits for ever if a page is damaged on all |

Raft now removes nobody by default. The leader asks each wanted member ten times a second, and an
answer lasts two seconds, so there is no state to log and a new leader simply asks again. A leaver
that is declared dead goes at once, which is also the way out of the endless wait.

## Pacing

The first checkpoint wrote every file and then called `syncfs` once. The log's fsync queued behind
that. Now it goes in steps of about 512 KB, each synced, spread over 40 s or over three quarters of
the next checkpoint's bytes, with larger steps if it falls behind.

`tidewater bench --databases 20000 --regions 1 --reads 0 --rate 7000 --seconds 60`, one run each,
all processes on one quiet 8-core VM with one disk:

| Checkpoint | Ack p50 | p99 | Longest | Writes for each core-second |
| --- | --- | --- | --- | --- |
| All at once, every 192 MB | 0.9 ms | 20.9 ms | 139 ms | 2,781 |
| **Paced, every 256 MB** | 1.1 ms | 6.2 ms | 37 ms | 2,654 |

A first comparison, with reads and at 6,000 writes a second, showed little (p99 107 against 69 ms):
the three serving threads were saturated, which hid the disk.

Pacing made other things simpler. Each step takes a file's changes as of that moment, since replay
doesn't mind files that are ahead, so nothing large is cloned on the core's thread.

Logging every stall then showed a second one, 80 to 95 ms on all three members at the end of each
checkpoint: the log's thread was deleting the segments that had come free. They are now kept for reuse.

Not built: appending cold databases' deltas to one sequential file, and folding each into its pages
only every eighth checkpoint. On paper that is about twenty times fewer disk operations, but a
damaged file of deltas would need a new kind of repair. The checkpoint's thread is 9% of an edge's
CPU with writes only, so it isn't the bottleneck yet.

## What many databases cost

`cargo run --release -p tidewater-edge --example many_databases`, a group of one in memory-backed
storage, on a busy shared machine: 100,000 databases are created in 0.34 s and first written out in
1.4 s. A new process serves them after 0.51 s, at 296 bytes of memory each.
