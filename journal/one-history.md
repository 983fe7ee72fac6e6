# One history

## The problem

The lake took any LSN at or below its watermark for a duplicate, and confirmed it. That is right only
while every copy of every log is a prefix of one history. Four things broke it, and each lost
acknowledged writes in silence: a group put back from old disks, the store put back, a new cluster on a
used bucket, and a region that was written off and returned.

## What names a record

| Option | Cost | Why not |
| --- | --- | --- |
| A running hash | 8 incompressible bytes a record in the lake, where a whole change may take 56, and a pass over every change on the write path | The lake of 0.2.0 has none to compare with |
| A random id for each leader's term, as in Raft's log matching | A list for each database that grows with failovers | The same |
| **The commit time** | Nothing in the lake, which has it already. 8 bytes for each database at the edge, and a varint in each shipped record | |

A history that was put back resumes later than all that it lost, so two records with one position don't
share a microsecond. Each record carries its predecessor's time, and a match at one LSN then proves the
prefix. Old lakes are protected at once. An old home doesn't know its last time, so its first record goes
unchained, but is still compared as a duplicate. This is no defence against forgery, and isn't meant as one.

One record has two authors: when a move's target is written off, the lake and the source each date the
adoption. Adoptions therefore match by position, and the record after that one is unchained.

The ingester knows only each database's last record. A shipment's last record at or below the watermark
is nearly always that one, or one of the same round. A move's source is the exception, since the target
has shipped further. We first meant to accept any record older than the watermark's. But a source that is
put back writes at the same time as the true home, so its records are older too. Those few are looked up
in the log, in one scan for each shard.

## Chains weren't enough

A chain shows a rift only when a database is written. An idle database in a group that was put back would
serve old rows for ever, and the group's "complete up to now" would be believed. So groups are chained too.
The lake keeps the time of each group's last entry that had a record. The group sends the spans around its
recent changes of term in which it logged none. If the lake's time lies in one, the group has lost it.

Comparing the two times can't work: a put-back group's clock passes the lake's with its first entry, and a
deposed leader's late shipment looks behind. Marking every entry would stop idle groups that lost nothing.
Entries of 0.2.0 make no marks, because members replay different amounts of them and would disagree.

The whole group stops, and not just the databases that differ. It may also have lost deletions, moves and
schema locks, and can't know which.

## A lake that is behind

A group logs the highest snapshot that it has heard of, with its time, and the time of the last commit
that took its shipment. The number alone fails when other groups push the lake past it while this one is
cut off. The committer checks both against the `head` that it builds on, which costs no request. A stale
`head` proves nothing, so the verdict waits for a read that began after the evidence. It isn't stored:
putting the right store back ends it.

A lake node's first act is to commit, to claim the role. On a store that was put back, that reuses an id.
So it asks the edges first. If none answers it goes on, and the reseed later refuses the ids that were reused.

## The cluster's id

Minting it in the catalog needs gossip to the lake and to emptied nodes, and an old cluster put back to
before its upgrade would mint a second. Every release has a random key that is never rotated, so the id is
its hash. A lake of 0.2.0 names no cluster, and takes the id only from a group that is as old. New edges
with the old keys have the same id, and their catalog is stopped by the lake's mark. That turned out to be
the way to restore a cluster from its bucket.

## Ids

A put-back catalog that can't reach the lake must still create databases. Their ids and apps' are now at
least what the clock says, which costs four more bytes in a log entry. Group ids and version numbers are
read by people, so they stay counted, and wait for the lake's or the groups' word. The lake splits scans by
interpolating ids within a file, so a file that holds both old and new ids splits unevenly.

## Reseeding

The home could make the reseeding record, but it doesn't have the lake's rows. So a lake node fetches the
home's pages, and merges the two sides in order of key. Doing that beside live writes needs a pinned
snapshot that survives failover. We stop the group instead. A group stops and starts only between terms, so
no open transaction, staged write or cached position can outlive the jump.

Our first plan had the lake confirm the buffered records that a reseed replaces. A stale copy that is
dropped has no reseeding record to point to, and would stop the group again. The group now logs which of
its buffered records are void.

The home's rows win, as clients have seen them last. The catalog is the exception: its older copy would
forget databases that exist. A database that only the lake has is rebuilt, since deleting it gains nothing.

## Times that both sides lost

We first refused a lost time only for a database that the reseed changed. That reasons from the surviving history, which
is the one that can't be trusted. If the store and the group lose the same writes, they agree, and a time that was
answered with the newer rows was answered again with the older. Restoring a cluster from its bucket did that to every
database, and opened no loss at all.

A group could tell a plain restart from a put-back only by the lake's mark, and that is lost too. So every group that
was put back or emptied now opens a loss, as does every group when the store was behind, and no database of theirs is
answered in it unless the lake already held a later record. The price is that an idle database is refused at times
for which its rows were right. A feed that carries on from a lost snapshot is refused for the same reason.

## Serving before the lake has spoken

A group that restarts whole can't know whether its disks are old. It waited 2 s for the lake, and a lake that is
switched on at the same time can take longer: it probes the store, asks the edges, and may wait 3 s to take over
as committer. Waiting for ever would break P9. The wait is now 10 s, as long as a call may be parked. Raft's floor could
say exactly whether all members restarted, but the leader can tell nearly as well from whether anything was logged
since its own node started. A wrong guess costs time only while the lake is away.

## Asking before a reseed

Scripts run `tidewater lake reseed` with no options, and that must keep working. Almost every step keeps what it
replaces in the lake's past. The exception is a dropped copy that took writes, so only that needs `--yes`.

## Recovering a region

Forks send SQL, get new ids for own tables, and repeat every row in the feed. Support's copies of the past
are already pages in the home's format, so recovery sends those, 32 databases to a call, and the new home
logs an adoption with no changes. The lake doesn't know which own table and column ids were dropped, and
reusing one would bring its rows back. New ids start past the new epoch's number.

The `lost_region` example recovered 5,000 databases of three tables and 30 rows in 15.5 s, the waits for the
lake included. That was a debug build on a busy machine, so it is only a floor.

The target is written in the catalog before anything is sent, so that a repeat can't make a second home.
The lost groups are retired last, after the lake has every adoption: until then only their silence keeps
a read of the present from being answered without the new home's writes.

## What the checks taught us

The simulation's first "put back" restarted one member on its new disk by accident, and the group rightly
repaired the other two. One planted bug, a router that forwards to a written-off group, went unseen because
the group had stopped itself by then and sent the request on. The bug now makes a node ignore the write-off.
That wasn't enough: the lake told the group in the moment between two cuts, and nodes that had never asked for
the database looked it up afresh. With both mended, the drill caught the bug in three runs of five. In the one
miss that we traced, the node answered from the old home at first and found the new one within the drill's 30 s.
The drill now asks whether the old group has stopped, which only the catalog's word can bring about. That showed that
`status` called a returned group harmless without looking.
Writing the runbook showed that a backup has only the 30 s for which replaced files stay, so that is now a setting.
