# Pages, checkpoints and copies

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

## Repair

Throwing the group away and fetching a copy is less code, but fails when each member has one bad
page. Pages are fetched in blocks of 256 instead. Any revision between the file's and the committed
one will do, again because of replay. The asker names the revision: a peer that always answered
with its newest would, for a busy database, always be ahead of a follower.

## Syncing

One `syncfs` serves a checkpoint of many files, but it waits for everything else on the file system
too. Up to 48 files are synced one by one.
