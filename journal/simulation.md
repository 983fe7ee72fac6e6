# The simulation

## The problem

The failures that matter take several rare things at once: a seal, then a cut, then a leader that wakes
up. Real processes reach a few such cases a minute, and can't replay one. So the protocols take time and
messages as input, and `crates/sim` runs them all in one thread.

## Choices

**Real SQLite, not a model of it.** A stand-in would have been cheaper, but pages, checkpoints, copies
and upgrades are where the edge is hardest. With databases of six rows a seed costs 40 to 50 ms of CPU
in the dev profile, for about 25 simulated seconds.

**The lake's protocol, without Parquet.** The store keeps lists of records, and `head`. That covers
watermarks, offers, takeover and the conditional put. Compaction, retention and reads are async code
over real files, and have tests of their own.

**No search for a linearization.** Each reply names its LSN, and the lake's log orders the writes. Each
write puts a token in two rows, and each request ends by selecting every row. A history is then checked
by replaying the log once, and a stale read fails at the moment that it is answered.

**Few faults in a run, and small sizes.** A seed picks 20%, 50% or 80% of the kinds of fault. With all of
them at once the cluster is mostly down, and little happens. Segments are 4 or 32 KiB and buffers as
small as 16 KiB, so copies, spooling and refusals happen within seconds.

**One victim.** Only one node in a storm may lose synced data, since losing two copies is outside P1.
Some runs have a second storm with another victim, which shows that recovery really restored the copies.

## The first version saw too little

It passed 10,000 seeds with three failures, and that proved less than it seemed to. Of 19 planted bugs,
six went unnoticed in 1,000 seeds each, among them reading without confirming the leader and skipping
the epoch check. The windows are short: a deposed leader serves for about 150 ms before it notices, and
a seal lasts milliseconds. Clients that wander at random don't hit them. Now they are aimed:

| Planted bug | What was added | Caught |
| --- | --- | --- |
| `read-without-confirming` | A paused node wakes still cut off, and is asked to read at once | 13 of 746 seeds |
| `skip-epoch-check` | A client writes at a move's target, then asks the source | 13 of 702 |
| `take-late-pages` | Move messages come again seconds later | Yes; the count was cut short by the crash below |
| `skip-lock-check` | Transactions stay open across a lock | 12 of 1,479 |
| `adopt-twice` | The same echoes | 1 of 3,000, and only as a stall |

`skip-lock-check` had also been planted in only one of two checks that back each other up. It now
switches off both.

## What it found

No seed has shown a wrong answer. These are the faults in the product, all but the last row found with
no bug planted.

| Where | Fault | Fix |
| --- | --- | --- |
| Copies | A copy took files unchecked, so one flipped bit spread to each new member. After two replacements no member had a sound spool file, and the lake never got its records | Files are scrubbed and repaired around a copy |
| Copies | The same, with the bit flipped between the scrub and the copy: one seed in tens of thousands | A copy is checked as it is read |
| Moves | All members of a target were replaced while a database was sealed for it. The old ones named nobody, so it stayed sealed for ever | A node that left a group names who took over |
| Members | Two waiting calls to set a group's members undid each other ten times a second | The superseded one fails |
| Upgrades | Over pages older than the database's state, a request was dispatched again until the stack overflowed. Seen only with a planted bug | The request waits, and is then refused |

It also showed why an evacuation must retire its groups before it returns. A deleted database doesn't
move, so its last records exist only in the old region. Destroying the region straight after the last
move lost them in about one evacuation in 60.

Raft's own seeded test found four stalls, which `replication.md` describes: a leader that needed a copy
before its first commit, a learner's floor, a node that kept an empty group, and two removed nodes that
kept each other in the group.

## Alarms that were the test's fault

- A committed entry changed in three Raft seeds of about 27,000. The simulated disk had kept the second
  of two renames and dropped the first, so that one segment had two names and was overwritten. No file
  system does that. The trace still taught something: with both copies of an entry gone, the group went
  on without it. A floor now never falls below a known commit, so such a group stops instead.
- A write that "broke the lock" stored the text that its row already had, and a lock refuses only
  values that change.
- The simulated operator said things once. Founding a group and declaring a node dead are answered
  before they are synced, and the real driver repeats both.

## The long run

The longest complete run so far was 25,000 seeds, 174 simulated hours, with no failure. Raft's own test
passed 102,000 seeds at commit `4f92aaf`.
