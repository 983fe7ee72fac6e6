# The fault run

The simulation runs the protocols, but not gateways, routing by name, the catalog's driver, Parquet,
compaction or lake reads. The fault run covers those from outside. It was written from the promises
and the manual, without reading the code that it tests.

## A workload in which one number tells everything

Checking arbitrary SQL needs a second database as the judge, and an unknown outcome doubles its
states. Instead each write appends entry `n` with a unique tag and the tag before it, moves a one-row
`tip` table, and deletes entry `n − 6` unless that is a power of two. A database's whole contents
then follow from `n`, so every kind of read has one check: find `n`, and compare every row.

- The deletes keep live data small, so bases are cut and a full read is cheap to record.
- The powers of two stay, so live rows outlast retention.
- Each version renames and retypes the value, and swaps one defaulted column for another. The column
  names of a reply say which version it was read under, and the value's type says who wrote it.
- One read in five is a statement that fails with the tip in its message, since errors must be
  linearizable too.

The change feed is the reference. It is itself checked against acknowledgements and refusals, and it
settles which unknown outcomes were applied. So Porcupine never gets a write that may or may not have
happened. Porcupine keeps a bit set for each state that it visits, so it gets stretches of 500 writes,
and a plain sweep covers the order between stretches. Checking 289,000 events took 2.8 s.

## What it found

None of these lost a write or returned wrong rows.

| Seen | Cause | Fix |
| --- | --- | --- |
| 1,653 reads got `BUFFER_FULL` in one outage | A release came while the buffer was full. Reads needed an upgrade, and moves had used up the reserve with the records that they brought | An upgrade that a request needs is never refused for buffer room, and moves count their records |
| Past reads under a new version got `NOT_FOUND` just after its publish returned | The version was still on its way to the lake | Wait until the lake is complete up to now, then look again |
| A write's `Tidewater-Position` named LSN 1403, and the lake had it at 1402 | The router had resent it under its key after a failover, and a repeat reported the present position. The simulation's check had been written to allow that | The position is stored with the key. Both checkers now want it exact |
| A transaction that fitted the schema got `SCHEMA_LOCKED` | The lock came while it was being prepared on a thread | `UNAVAILABLE`, which says to send it again |
| One database answered nobody for 98 s in a healthy cluster | It had just arrived by a move, so its pages were only in the log, and it was sealed for the next. Its view loaded on a thread, the cache was over its cap, and the view was evicted before the move's retry 100 ms later. A checkpoint ended it | Views of leaving databases stay. It needed `--page-cache 256KiB` to show |

The last one was first reported as lag, wrongly: the feed wasn't followed while the homes settled.
It is now, and silence has a check of its own.

The checks had faults of their own. The first took the documented `CONFLICT` of a transaction whose
home had moved for a violation. Its correction then let any `CONFLICT` on an interactive write pass,
and now the message must say that the transaction has ended. A silence that lasted to the
end of the record was also overlooked at first.

At `ecfc906`, on 12 edges, 2 lake nodes and a store, each its own machine, every promise held for
26,362 acknowledged writes. The faults were power cuts that dropped unsynced writes (one edge, all
edges at once, and the whole lake), a region cut off, a slow disk, the store cut off until buffers
filled, and a machine destroyed and replaced. In the earlier run below, power cuts kept unsynced writes.

With `--url`, on 12 edges in 3 regions of real machines with TLS, every promise held for 31,191
acknowledged writes at 6c9a74c. The faults were power cuts, a partition, a slow disk, a paused lake
node, an emptied node, and the store cut off until the buffers filled.

## The second audit

Before 0.2.0 the promises were listed again and held against what the run records.

| Not checked | Now |
| --- | --- |
| Upgrades too large for one record: no database had more than 2 MB | A second app whose every release rewrites 6 MiB, beside one client's writes and reads. Its migration adds to a column, so one that is applied twice or in part shows |
| Comparisons of a retyped column | Reads under a known version also find each row by its value |
| Packed files. Remembered moments lasted about a minute, and packing takes three | Some moments are kept for the whole run, and the soaks kept five and ten minutes of history |
| Pacing, which starts at 2,000 requests a second for each edge | `tidewater bench` added 3,500 for each edge beside the recording clients |
| Iceberg and Postgres readers | Checked once, by a script beside a run of 12 minutes: 228 tables that PyIceberg loaded matched the query API, 292 that it read again up to ten minutes later hadn't changed, and 163 Postgres answers were whole prefixes |
| WebSockets, restores, forks, imports and write-offs under random faults | [Later](#the-third-audit), for the first three |

It found three faults. Each has a scenario in `crates/edge/tests` that fails without its fix.

**A clock that jumps.** On real machines an edge's clock was set 30 s ahead, and 143 writes were dated up
to 30 s after their replies, even once the clock was right again. Peers' notes showed the error within
a round trip and the leader handed over, but it had stamped an entry meanwhile, and a group's clock
never goes back. A jump of a year would have misdated a year of history. An earlier jump of 3 s had
passed by luck, and the simulation doesn't hold commit times against true time. Two fixes were weighed:

| Fix | Why, or why not |
| --- | --- |
| Keep using the old offset from the steady clock for two seconds | A slow clock that is put right would then lead with the wrong time |
| Take every peer to disagree from the moment of a jump, and stamp with the last time that was agreed | Chosen. It needs no timer, and costs at most one handover |

**A leader with a full disk** refused 475 reads in 30 s, because they needed an upgrade that it couldn't
log. It now hands over if another member has room. It doesn't resign otherwise, since three full disks
would then serve nothing.

**One flipped bit lost a record**, in 2 of 600,000 seeds of the simulation. The first 100,000 passed.

1. A record is committed by members 1 and 3 while the lake is away. Its spool file on 1 is damaged.
2. Member 3 goes down. Leader 1 can't commit without 2, so it sends 2 a copy unchecked, damage and all.
3. Member 3 returns. It has the record in its log, but is beyond the leader's, so it never hears that
   the entry is committed. It doesn't apply it, and can't lend it.
4. After a minute of asking, the leader gives 3 a copy anyway.

Refusing that last copy would have kept the record and stopped the shard for ever. Keeping the log
while damage is known fails when the leader restarts first, as it did in one seed. So a node that asks
for a repair now says where each of its last 256 terms ended, from which a peer can prove its own entries
committed. With that patched into the old commit and switched on at second 25, both seeds take the same
course until then, and are repaired within 0.4 s.

Two checks were wrong. The first for large upgrades looked for the cause of a `CONFLICT` in its message,
where it isn't. Now that refusal is true only within 30 s of a fault. And Porcupine ran out of time on one
stretch with 96 clients that never rested, so it now gets only the two reads of each tip that imply the
others. Both records pass as they were recorded. One run was spoilt from outside, by a SIGHUP to a paused
node as the shell that had started the run ended, and passed when detached from its shell.

## The third audit

| Not checked | Now |
| --- | --- |
| WebSockets | A quarter of the clients keep sockets open through failovers, moves and releases, with TLS too |
| That a rolled-back transaction takes no more statements | A few transactions stall for up to 6 s. A client that is told its transaction has ended sends the rest anyway |
| Forks | Made from remembered moments and the present, read while they load, and compared with the feed |
| Restores | Restoring a recorded database would break the rule that one number tells all. So a fork is spoilt and restored, while scribbles that need the spoilt mark go on. Whenever it commits, the rows must be the forked ones |
| Imports, exports, write-offs, revoked tokens, and Postgres and Iceberg readers | [Later](#the-fourth-audit) |

The forks found three faults. Each has a scenario in `crates/tidewater/tests/cluster/history.rs`.

| Seen | Cause | Fix |
| --- | --- | --- |
| Five of 156 forks got `BAD_REQUEST`: "no column named value_10" | A release overtook the load, whose requests named no version | They name it, and a newer version is reported first, as `CONFLICT` |
| **A migration ran twice**, so a fork of a cost of 100 held 10,000. Found by asking what the opposite race would do | The catalog had a version that the fork's group lacked. The group took migrated rows, and migrated them when it arrived | The load gives the group that version first, and names it |
| A fork under a new name was told that the name was taken | One lake node took the name and answered `UNAVAILABLE`, so the edge tried the other | A name that a load still holds is `UNAVAILABLE` too. It is free again after about 30 s |

One thing is not mended. The lake doesn't know that a database is still loading, so analysts see its rows
batch by batch, and those of a load that failed stay in `history.` like a deleted database's. Hiding
them needs a new event in the log's format.

One check was wrong, once in a soak's 28,771 such refusals. A keyed write got `SCHEMA_LOCKED` 2 ms
after the lock was lifted. Its first reply had been lost under the lock, and a repeat rightly gets the first
reply: run anew, it would have got `VERSION_RETIRED`. A repeat is now judged from that attempt, and the record
passes as it was recorded.

| Run | Commit | Acknowledged writes | Forks, restores | Result |
| --- | --- | --- | --- | --- |
| Three of 90 to 240 s | `9391870` | 106,806 | 95, 56 | The first fault above |
| Three of 400 s: embedded store, spare edges, MinIO | `c30e5dd` | 214,694 | 185, 127 | The third fault above |
| The same, with other seeds | `8f8946b` | 233,111 | 180, 124 | Held |
| 12 edges, 2 lake nodes and a store on real machines with TLS, 510 s | `98b4aa3`, with the `CONFLICT` | 152,393 | 76, 62 | Held |
| An hour, 961 faults of every kind, without the new clients | `9391870` | 726,371 | | Held |
| The same, with 981 faults that kill no edge or lake node | `9391870` | 791,488 | | Held, with the corrected check |
| 32 minutes, every fault | `8ddd4e0` | 371,236 | 304, 202 | The third fault once, before its fix |
| 32 minutes, no edge or lake node killed | `8ddd4e0` | 355,386 | 293, 215 | Held |
| 100,000 seeds of the simulation, from 2,000,000 | `d408ce6` | | | Held |

The real machines had power cuts of an edge, a region, the lake and the store, a region partitioned, a disk at 20
operations a second, clocks 30 s ahead and behind, a destroyed edge, and 66 s of full buffers.

## The last check of 0.2.0

All at `112be81`, and every promise held. No log that was kept has a panic, and the only errors logged are for files
that the run had damaged. The destroyed edge's log went with it.

| Run | Faults | Acknowledged writes | Forks, restores | Writes refused for a full buffer | Most lag while healthy |
| --- | --- | --- | --- | --- | --- |
| Embedded store, 400 s | 123 | 80,767 | 57, 36 | 0 | 0.9 s |
| Spare edges, 400 s | 109 | 95,161 | 67, 40 | 2,990 | 0.9 s |
| MinIO, 400 s | 109 | 76,616 | 64, 48 | 0 | 1.6 s |
| Regions 60 to 200 ms apart, 400 s | 115 | 46,120 | 28, 20 | 1,967 | 1.3 s |
| The same regions, 240 s | None | 29,077 | 33, 27 | 0 | 1.7 s |
| MinIO, 240 s | 2 outages | 62,829 | 67, 60 | 7,039 | 1.6 s |
| 15 real machines with TLS, 510 s | 10, as above | 157,697 | 73, 62 | 25,712 | Not judged |
| 100,000 seeds of the simulation, from 7,000,000 | 28 kinds, and lossy networks | 3,667,035 | | 432,268 | |

The two runs of 240 s fill gaps that the draw left. MinIO had drawn no outage, and three of the first four runs were
never healthy for 30 s on end, so their check of P8 could not have failed. On the real machines, lag was at most 1.7 s from
second 380, when the last fault was being mended.

Doctored records tested the wider window for a repeat's `SCHEMA_LOCKED`. It is caught when no lock was in force since
the lost attempt, even one that ended a microsecond earlier, and when the value fits. One lie passes: a write that
was applied, whose reply was lost, and whose repeat is refused under a later lock. A separate script found none in these
seven records, where 126 repeats got `SCHEMA_LOCKED` or `VERSION_RETIRED` after a lost reply.

## The fourth audit

Before 0.3.0, the run took in what only the cluster suite had tested. Each new client turns its answer into the rows
that an existing check already judges, so only revocation needed a check of its own.

| Not checked | Now |
| --- | --- |
| Exports | SQLite opens the file, checks its integrity and reads it. An export of the present also goes to Porcupine |
| Imports | The `tidewater` command imports that file, and the copy is then treated as a fork is. One that goes into no app is padded to take several batches |
| Postgres | Two tables are read by separate prepared statements in one repeatable transaction, and joined by the client |
| Iceberg | A small reader of our own follows the manifests, field ids and position deletes. It reads old loads again for nine minutes |
| Revocation | Tokens are tried at every node before and after each kind of revocation, and on an open WebSocket |
| A spanning region | One of the three regions spans. A drill empties all its disks while the store is cut off |

PyIceberg in a script beside the run was the other choice for Iceberg. It is the better oracle for the format, but the
cluster suite already has it, and it couldn't be held against the feed. An earlier script compared it with the query API for twelve
minutes, and missed the first fault below.

| Seen | Cause | Fix |
| --- | --- | --- |
| **12 of 87 Iceberg reads in one run had a table of version 12 under version 1's columns**, with NULL in a column that was long dropped. Three other runs had none | While a default was unwritten, the catalog fell back to an older version | [It leaves out only that column](iceberg.md#added-defaults) |
| **A revoked token read its database.** Found by reading, and then reproduced: revoke while a region is down, and start the region cut off | A stopped node counted as safe, because it asks its peers as it starts | The call fails and names the nodes, if three edges of a region or all lake nodes missed it |
| Revoking a database's tokens could answer `UNAVAILABLE` after the nodes had voided them. By reading only | The catalog's refusal was passed on | It is `OUTCOME_UNKNOWN` |
| An import's last call could be reported as `UNAVAILABLE` after an attempt with an unknown outcome. By reading only | The command kept only the last error | It keeps the unknown one |

The test for the first passed on the faulty build in its first form. Compaction writes a default at once if the table has no
base, and also if it is asked before the lake has the next version. The test now takes four versions to get past both.

One new check was wrong at first. It took `SCHEMA_LOCKED` for a false refusal of an import, though a locked app rightly refuses
a file with older versions' values. Fourteen doctored records show that the new checks can fail, and the spanning drill fails
on a region that doesn't span.

Still not checked: analysts' rows of a fork or an import are left out of the record's checks, so nothing here shows that a copy
enters the lake whole. The drills use one database that never moves.

These runs had debug builds and shared a busy machine. Every promise held in each, after the fixes above.

| Run | Faults | Acknowledged writes | Exports, imports | Revocations | Postgres, Iceberg reads |
| --- | --- | --- | --- | --- | --- |
| Defaults, 200 s, and six drills | 47 | 27,722 | 27, 21 | 71 | 253, 62 |
| Spare edges, 330 s | 65 | 57,020 | 58, 46 | 156 | 399, 110 |
| 64 clients on 6 databases, a page cache of 1 MiB, 270 s | 66 | 136,222 | 52, 33 | 114 | 402, 107 |
| `--soak`, regions 60 to 200 ms apart, 300 s | 65 | 18,588 | 31, 21 | 50 | 464, 75 |

## Planted bugs

One run of 5 to 25 s each, on a debug build with two regions, 4 databases and 16 clients.

| Bug | Faults | Reported as |
| --- | --- | --- |
| `reply-before-commit` | `kill,isolate` | P1, P3 |
| `commit-after-one-sync` | `isolate,depose` | P1, P3 |
| `resend-unknown-write` | `cut-region,isolate` | P2, P3 |
| `take-late-batch-twice` | `pause-lake-node,kill` | P2, P5, P8 |
| `capture-keeps-rolled-back-rows` | `kill` | P2, P4 |
| `read-without-confirming` | `depose` | P3 |
| `guess-completeness` | `kill` | P5 |
| `forget-the-writer` | `kill` | P6 |
| `retype-keeps-affinity` | `kill` | P6, P7 |
| `confirm-without-commit` | `kill-lake-node,cut-lake-node-from-store` | P8 |
| `drop-when-buffer-full` | `outage` | P9 |
| `skip-epoch-check` | `kill` | Missed |
| `close-time-early` | `kill,cut-region-from-lake` | Missed |
| `put-head-unconditionally` | `pause-lake-node` | Missed |

The simulation catches the three that were missed. Four of the others left a cluster that was slow
to settle or never did, so those runs were cut short and their records checked as they stood.

`read-without-confirming` and `capture-keeps-rolled-back-rows` both passed at first. A cut-off leader
steps down too soon to be caught, and a client that timed out went to another node. So there is now a
fault that pauses a leader, cuts it off and wakes it still cut off, and clients that forbid forwarding
outwait a silent node. Transactions now also roll back to a savepoint. `resend-unknown-write` passed
under kills, and needed cuts between regions, where a reply is in flight for longer.

## Resources

A soak of 25 minutes on nine edges and two lake nodes, with 323,000 acknowledged writes, 227 releases,
1,893 moves, 27 evacuations and 317 faults. No edge or lake node was killed, since a restart would hide
a leak. Every promise held, and lag while healthy was at most 3.2 s. Each row is the most in two
minutes, summed over the nodes, and the machine was busy with other work.

| From second | Edges, MiB | Lake nodes, MiB | Open files | Edge disks, MiB | Lake files in use | Objects in the store |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 2,507 | 1,137 | 645 | 1,017 | 378 | 699 |
| 239 | 3,396 | 2,295 | 596 | 1,573 | 640 | 2,143 |
| 498 | 4,351 | 3,199 | 633 | 1,576 | 611 | 3,154 |
| 758 | 5,858 | 4,196 | 658 | 1,610 | 624 | 4,163 |
| 1,018 | 5,884 | 4,772 | 661 | 1,653 | 699 | 5,032 |
| 1,136 | 6,593 | 5,071 | 619 | 1,684 | 712 | 5,109 |
| 1,271 | 6,520 | 5,185 | 634 | 1,731 | 680 | 5,422 |
| 1,390 | 6,388 | 5,134 | 660 | 1,726 | 585 | 5,588 |

- Open files and the lake's files in use are level. Edge disks nearly are: idempotency keys last a day.
- Memory was flat only for the last six minutes, at about 720 MiB an edge and 2.5 GiB a lake node,
  which is a lot for a few megabytes of live rows. A guess, not profiled: the engine's pool is bounded
  by count, at 512 connections of 256 statements, and this workload makes a new schema every six
  seconds and never repeats a write's text. This build also still used huge pages. [The guess held](releases.md).
- Objects in the store were still rising, more slowly. Some replaced files wait 15 minutes, and what a
  killed lake node meant to delete waits six hours for the sweep. A run with kills had 5,820 after
  ten minutes. [Later soaks](lake-resources.md) ran for an hour.

### An hour on quiet machines

Each soak had 8 cores, nine edges and two lake nodes. Lag while healthy was at most 1.7 s. This is the one that
killed no edge or lake node, with seven minutes of retention. Each cell is a median, summed over the nodes.

| Minutes | Edges, MiB | Lake nodes, MiB | Open files | Edge disks, MiB | Objects | Store, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 0–10 | 1,857 | 901 | 589 | 1,265 | 1,905 | 292 |
| 10–20 | 1,985 | 1,327 | 591 | 1,423 | 4,542 | 728 |
| 20–30 | 2,250 | 1,304 | 598 | 1,522 | 5,679 | 882 |
| 30–40 | 2,462 | 1,337 | 593 | 1,765 | 5,898 | 850 |
| 40–50 | 2,640 | 1,335 | 597 | 1,864 | 5,960 | 841 |
| 50–60 | 2,750 | 1,415 | 590 | 2,228 | 5,702 | 817 |

- Open files, objects and the lake's files in use (at most 1,305) are level, with every fault too. Lake nodes'
  memory nearly is.
- **Edges' memory and disks are not.** Each edge gains about 2 MiB of each a minute, and disks rose with every
  fault too. At the end 87% of the disks was the log, which holds the moves since the last checkpoint. A database
  moves every ten seconds, and had grown to 6 MiB with a few dozen rows. Its 18,000 or so idempotency keys, which
  last a day, would explain that, but we didn't run without keys. The log starts a checkpoint at 256 MiB.
- A retired group leaves a checkpoint of 120 to 190 KB on each member, so the hour's 64 evacuations left
  about 10 MB on an edge.

### Three more hours, one without keys

At `a029a04`, each on 4 cores, with WebSockets, forks and restores too. Edges now close unused SQLite connections. Every
promise held for 2,009,791 acknowledged writes, and lag while healthy was at most 2.4 s. A cell is the median MiB of nine edges'
memory, then of their disks. The first column's clients were changed, for that run only, to send writes without keys.

| Minutes | No kills, no keys | No kills | Every fault |
| --- | --- | --- | --- |
| 0–10 | 1,658; 1,042 | 1,696; 1,109 | 1,485; 842 |
| 10–20 | 1,872; 1,094 | 1,986; 1,275 | 1,522; 2,018 |
| 20–30 | 2,069; 1,294 | 2,180; 1,379 | 1,621; 1,722 |
| 30–40 | 1,951; 1,322 | 2,210; 1,463 | 1,746; 2,079 |
| 40–50 | 2,106; 1,431 | 2,364; 1,571 | 1,756; 1,646 |
| 50–60 | 2,160; 1,507 | 2,702; 1,995 | 2,049; 2,222 |

So keys explain most of the memory, which without them gains 0.3 MiB a minute on an edge after minute 20. They explain
only half of the disks, **which still didn't level off**: 0.8 MiB a minute. The log was over four fifths of the one edge that we looked at in
each run without kills. It keeps up to 24 spare segments and never shrinks below its busiest checkpoint, which would give this slow
rise to a bound, but no run was long enough to show that. Open files and objects were level. Lake nodes' memory swung between
1.2 and 1.5 GiB after minute 10 in the runs without kills.

## Two planted bugs that were caught by luck

On two cores, the lake's own test missed `put-head-unconditionally` once. In 300 more runs it missed that 3 times, and
`take-stale-offer` 8. Both relied on one seed of random store faults, and compaction's threads change the order of the draws. Each now has
a scenario that causes its very fault: a put of `head` that lands after later commits, and one whose answer is lost.

## Soaks that reach their bounds

Earlier soaks couldn't show that memory and disks level off, because idempotency keys last a day. `--soak` now cuts that to five
minutes, the page cache to 4 MiB, the lake's cache to 16 MiB, and the audit trail to 1,000 entries of each action.

The first ran for an hour at `721ab2c`, on a busy machine, with 894 faults that kill no edge or lake node, since a restart would hide a
leak. Every promise held for 633,467 acknowledged writes. Each cell is the most in five minutes, summed over the nodes.

| From minute | Nine edges, MiB | Two lake nodes, MiB | Open files | Edge disks, MiB | Objects | Store, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 2,501 | 899 | 1,136 | 1,124 | 3,281 | 374 |
| 15 | 2,730 | 890 | 1,082 | 1,168 | 4,689 | 689 |
| 25 | 2,622 | 956 | 1,149 | 1,192 | 4,945 | 589 |
| 30 | 3,375 | 1,129 | 1,194 | 1,641 | 4,896 | 769 |
| 35 | 2,591 | 903 | 1,155 | 1,648 | 5,000 | 726 |
| 45 | 2,816 | 958 | 1,172 | 1,658 | 4,958 | 815 |
| 55 | 2,953 | 954 | 1,168 | 1,678 | 5,236 | 805 |

Lake nodes' memory and open files are level. The disks took one step in minute 30, all of it in the logs, which keep the segments that
their busiest spell needed. Edges' memory and the store's objects gained about a tenth in the last 40 minutes, which is within their swings but
not shown to be flat.

Two more ran for an hour at `8aadaac`, each on a 4-core machine of its own. Every promise held for 1,216,402 acknowledged writes, under
969 faults that kill no edge or lake node, and under about 860 of every kind. A cell has the first run's figure, and then the second's.

| From minute | Nine edges, MiB | Two lake nodes, MiB | Open files | Edge disks, MiB | Objects |
| --- | --- | --- | --- | --- | --- |
| 15 | 3,050; 3,342 | 990; 960 | 1,234; 1,400 | 1,482; 2,535 | 4,081; 4,628 |
| 25 | 2,834; 2,956 | 876; 902 | 1,462; 1,412 | 1,508; 2,837 | 4,522; 5,002 |
| 35 | 2,840; 3,008 | 934; 911 | 1,157; 1,311 | 1,534; 2,898 | 4,461; 4,758 |
| 45 | 3,126; 3,243 | 949; 912 | 1,267; 1,302 | 1,569; 2,538 | 4,760; 5,454 |
| 55 | 3,266; 2,601 | 891; 887 | 1,312; 1,250 | 1,562; 2,295 | 4,683; 5,841 |

Memory and open files swing without a clear trend, and the disks gained at most 5% after minute 15. With every fault, the objects were still
rising. What a killed lake node meant to delete waits six hours for the sweep, which would explain that, but an hour can't show it.

## The last check of 0.3.0

All at `db7bf7e`. No run had a violation. Only the logging of a group's closing changed in the product after that.

| Run | Acknowledged writes | Faults | Also |
| --- | --- | --- | --- |
| Four on one machine: debug and release, MinIO, and spare edges with a small cache | 475,336 | 474 | 12 drills, 363 exports, 282 imports, 945 revocations, 2,871 Postgres reads and 748 Iceberg reads |
| Two on real machines, of 480 and 255 s: nine edges with a spanning region, TLS and tokens | 115,608 | 42 power cuts of a machine, 4 pauses, 7 partitions, 5 slow disks, a lossy link and two emptied folders | All nine edges lost power together twice, and every database took writes again within 20 s. 8,915 writes were refused for a full buffer |

On the real machines a separate script added 84 exports, 78 imports, 97 revocations and 183 Postgres transactions. Those runs didn't
judge lag, and had no Iceberg reader, write-off or reseeding. The first one's last five planned cuts didn't happen, and aren't counted.
They showed two misleading messages, which remain. The command line prints no `OUTCOME_UNKNOWN` code when its connection breaks, only
words that say so. And for a second after `region reopen`, a move there says that the region is unreachable.

## Copies, and the troubles of one edge

A run that emptied 14 edges in 100 s made no copy at all: a checkpoint comes every two minutes, and until then a leader sends its whole log. So a run
that interrupts copies sets `TIDEWATER_HASTY_CHECKPOINTS`, for one every 3 s. The nemesis watches the logs, pauses the leader as it begins a copy,
and then kills either side or cuts their link.

Detours, hung disks, safe stops and zones promise service, which the record judges only while nothing is broken. So drills check them, each with one fault.
Lost packets need network namespaces, and stay with their own cases.
