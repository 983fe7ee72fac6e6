# Incarnations of a group's log

**The problem.** A term and an index name an entry only while a log has one history. A group that is put back or founded again
uses both again, and a member from the other history then mixed the two logs, or won an election and overwrote the right one.
0.3.1 had a reseeded group leap to a term made from the clock. That left out groups that were put back and never reseeded, the time
before a reseed ended, repairs, and edges that had left a group. See [the bug](bugs/member-from-before-a-rebuild-joins-the-new-log.md).

**How we knew.** The simulation got four endings that give a log two histories and then put members back from images of either.
With the planted bug `reuse-the-incarnation`, which is the old protocol without its leap, 34 of the 49 such runs among 300 seeds fail:
members panic, never rejoin, or lose an acknowledged write.

**The design.**

- A leader that has not been vouched for begins an incarnation with its term's first entry. It is kept in `Members`, since that is
  already logged, cut back with the log and stored with each checkpoint. Its id is part of `LogId`, so Raft's own matching tells entries apart.
- Once the leader is vouched for, it logs that, with the time and what is committed. That is how members that have all restarted know
  that the incarnation had begun for good.
- Every message names its sender's incarnation, and between different ones it lists where each ancestor ended. If only one side has
  committed anything after the fork, the other cuts its log back, as after any election. So an ordinary restart costs no copy.
- If both have, the one that serves stays, or else [the later one](bugs/clocks-choose-between-two-histories.md). The other leaves the group, keeps its folder under `parted/`, and is called in
  again as an empty member. Floors, copies and repairs need no case of their own for it. It leaves only on an answer to its own question,
  since a late message may be from a log that is gone.
- A group that has stopped as an old copy, or is written off, gives way to a member with more of the history that it was copied from.
  So the newest folders may come back one at a time, and a wrong `vouch` erases nothing of a written-off group.
- A member that has restarted knows of no commit since its checkpoint, so it used to drop its last writes for old copies that only waited
  for a witness. Now it keeps such entries, and stays out, until the other incarnation is vouched for or refuted. If a majority has
  them, the other gives way, which costs no write since it has served none. A lone member's entries may be a deposed leader's, and without a
  leader no witness is ever asked. So it [lets the others elect one](bugs/newest-folders-give-in-one-at-a-time.md), and they give way if they can't.

**Not taken.**

- An incarnation only from the moment of vouching. The entries before it, which include a whole reseed, would still share ids.
- Ordering all logs by the time of vouching, ahead of the term. An uncommitted record of it would outrank a later leader's commits, so a
  fast clock could lose writes with no put-back at all.
- Storing the commit index. An idle group's last write would need a second sync, and would be unprotected until then.
- Letting the majority decide. Two old disks would then overwrite the one member that has the reseeded history.
- Preferring the member that is vouched for in memory. That word comes and goes, so two members could each give up for the other.
- Keeping the stranger as a member with no vote until a copy arrives. Every rule for floors, votes and repairs would need an exception.

**What it costs.** Each Raft message has about 25 more bytes. A restart of a whole group logs one more entry. A member that has missed
over 16 incarnations and the log between them is copied whole, and leaves a folder in `parted/`.

**Limits.** Of two histories of which neither serves, an operator must choose if the lake can't. `parted/` has
the last checkpoint, and not the log since, and a disk that is too full for the rename keeps nothing.
Two histories that both ended before the update have the same id, 0, and are told apart only
if 0.3.1 made one of them leap.

## Witnesses that may be out of date

A lake node that answered from memory, or a member that never stopped, used to be enough after 4 s of the catalog's silence. Now the lake's
word is enough only if a node has read `head` since the question, or every lake node has answered. The others count once the catalog has
answered too. So a region that reaches neither waits for an operator after two members restart together. Refusing them even with the catalog
would close the last gap, but would stop a group whenever two members restart during an outage of the lake.
A member that knows that it was paused doesn't count at all. The test of [one that can't know](bugs/paused-member-vouches.md) is marked as expected to fail.
