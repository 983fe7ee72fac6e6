# Raft: our own core, one log for all groups, and a floor after every start

## The problem

A write and its six reads may cost about 220 µs of CPU over all processes. A node is in many groups,
most of them quiet. A node's disk may be old or empty at any start, and the whole edge has to run in
a seeded simulation. The project's rule is to use a library where a good one exists.

## openraft, or our own

`raft` 0.7 is stale. `openraft` 0.10.2 is well kept, so it was built and measured: commit `d5a09b5`,
`crates/replication/openraft-comparison`, since removed. Ours is
`cargo run --release -p tidewater-replication --example cost`.

Both run three members in one thread with 1,000-byte entries, no sockets and no disk. The figures are
CPU time for all three members: the range of three runs, on a machine that was busy with other work.
openraft had the easier job, as its messages were direct calls and its log a map. Ours encodes every
message and checksums its log.

| Load | openraft, µs | Ours, µs | Messages: openraft, ours |
| --- | --- | --- | --- |
| An entry, one at a time | 49–61 | 2.6–2.9 | 8, 4 |
| An entry in each of 16 groups at once | 76–87 | 2.7–3.1 | 8, 0.25 |
| 64 entries at once in one group | 3.0–4.6 | 1.5–2.0 | 0.13, 0.06 |
| A read's confirmation, one at a time | 13.4–13.7 | 0.7–0.8 | 4, 2 |
| One in each of 16 groups at once | 17–25 | 0.4 | 4, 0.13 |
| A second of an idle group, among 1,000 | 685–752 | 17–20 | 37–39, 0.044 |

With deep batches in one group openraft is close. But an edge's load is the second row: many groups
with an entry each. There a write and six reads would take 180 to 240 µs in Raft alone, before any
system call. A transport of ours could have merged its messages, though not its tasks and channels,
which is where this CPU goes. Its core is also a set of async tasks, not a function of its inputs,
and a floor would have had to be imposed from outside by filtering its votes. So we wrote the core,
and owe it the testing below.

## The floor

The first idea was one rule: ask every other member for its term and last log id, and take the
highest. Making that both safe and live took five more rules.

- **Who are the members?** An old disk has an old list. A node asks the members that the newest log
  it hears of names, and also any leader or candidate that calls. A removed node keeps a small
  tombstone, so that it can point onwards.
- **A spare can't ask the member that it replaces.** It also can't tell being new from having lost its
  disk. A leader therefore admits it: once a round has confirmed that leader, and the committed
  membership has the node as only a learner, nothing can rest on the node's past.
- **A floor must be able to fall.** An answer may name an entry that was never committed and is then
  lost. Keeping the highest answer would bar every candidate for ever. So a later answer replaces an
  earlier one, but never below what that member had called committed.
- **A learner answers with its commit, not its last entry.** The seeded test found this one: a learner
  was alone in having an entry, couldn't campaign, and its floor barred all the voters. In turn, a
  leader counts a new voter's acknowledgements only from its promotion on.
- **Votes name a ballot.** A candidate asks for votes before its own term is synced. After a crash it
  may try the same term with a shorter log, and must not be elected by the votes for the longer one.

In return votes need no storing, since every known term counts as voted in. And damage to the log
needs no protocol of its own: the node keeps what still joins up, which is just an old disk.

## Other choices

**One voter at a time, not joint consensus.** The wanted members are in the log, so any leader carries
on. A leader never removes itself, and never sends a member its own removal: that member would hold
the newest log and not campaign.

**Heartbeats list every group.** Letting idle groups go silent would save 17 µs a second for each, and
add a state in which a follower must infer that its leader still leads. With 100 groups on a node that
is under 0.1% of a core, so we kept the simple form: one message to each peer every 100 ms.

**A round asks one follower.** A bare majority confirms a read, so a round goes to whichever follower
answered first last time, and to the other only after 2 ms of silence. That halves the messages.

**Elections take turns.** The first follower campaigns after 450 ms, the next 100 ms later, both plus
measured round trips. In 60 simulated failures (kills, isolation and one-way cuts) a new leader always
served within 900 ms, and a test holds it to that. A paused node counts at most 200 ms of its pause,
so it doesn't depose itself before reading its mail.

**Segments are reused.** A 4 KB write and `fdatasync` on ext4, alternating between two files, 2,000
times, three runs:

| File | Median | p99 |
| --- | --- | --- |
| Growing | 389–448 µs | 0.8–3 ms |
| Written before | 182–197 µs | 0.4–1 ms |

Filling 16 MiB at each start would cost a 200-node test cluster 3 GB, so a new file is zeroed only
256 KiB ahead of its frames.

## Wrong guesses

- **That entries should be slices of the message they came in.** A slice keeps the socket's whole
  64 KiB buffer until the next checkpoint, and that buffer also carries forwarded reads. Copying costs
  nothing that the benchmark can see: 2.3–3.6 µs an entry before, 2.6–2.9 after.
- **That a slow leader's disk is harmless,** because two followers commit without it. They do, and so
  nothing bounded what waited for that disk. A leader now hands over when it is 64 MiB behind.
- **That a leader can wait for its first commit before it asks for copies.** Seed 22 of the seeded test
  had both followers behind the leader's log, so that commit needed a copy.
- **That a removed node will always hear of it.** Two removed nodes kept campaigning at each other, and
  each took that as a sign that it was still wanted (seed 51,314).

## What it doesn't do

The kept log is all in memory: what no checkpoint covers, and up to 256 MiB more for members that lag.
A member that misses more than that gets a copy of the whole group. Reading old entries back from the
segments would allow a longer absence.
