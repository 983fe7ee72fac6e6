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
| Copies | A copy waits 15 s for repairs, and each routine step of the scrub restarted that wait. A new leader whose followers all needed copies never committed: two seeds in 293,750 | Only a hurried scrub counts |
| Copies | A damaged leader that had just restarted could check nothing before its first commit, which needed a copy. The last sound member was then removed, in a change of members that was already under way | No member is removed until [all that stay are proven whole](page-store.md#nobody-leaves-before-an-audit) |
| Moves | All members of a target were replaced while a database was sealed for it. The old ones named nobody, so it stayed sealed for ever | A node that left a group names who took over |
| Members | Two waiting calls to set a group's members undid each other ten times a second | The superseded one fails |
| Upgrades | A large upgrade's scratch files had no checksums. One was damaged while it waited for the lake, which then got wrong rows: one seed in 15,000 | Each block has a checksum, and the upgrade runs again |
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
  before they are synced, and the real driver repeats both. It also reopened a group only once, so
  seed 1,031,186 ended with one closed. That was in a side run of 60,000 seeds at `fb4c1bf`.

## The long runs

| Commit | Seeds | Simulated hours | Failed |
| --- | --- | --- | --- |
| `fa36d31` | 293,750 | 2,057 | 4: two lost data to damage that a copy spread, and two stalled on a copy. None gave a wrong answer |
| `b42d782`, with those fixed | 907,800 | 6,372 | 0 |

Each of the four was run again on the old commit with the fixes applied, and passed. Raft's own test
passed 102,000 seeds at commit `4f92aaf`. What the second run reached:

| Reached | Seeds | Times |
| --- | --- | --- |
| counter: buffer_refusals | 236,166 | 7,458,538 |
| counter: checkpoints | 865,703 | 35,328,223 |
| counter: copies_installed | 545,612 | 1,495,167 |
| counter: damage_found | 29,938 | 44,080 |
| counter: engine_connections_opened | 907,649 | 12,930,206 |
| counter: failed_shipments | 575,510 | 17,104,338 |
| counter: moved_bytes | 587,998 | 89,214,050,662 |
| counter: moves done | 497,280 | 1,465,350 |
| counter: moves failed | 160,967 | 382,698 |
| counter: raft_steps behind_the_floor | 786,730 | 9,410,572 |
| counter: raft_steps change_members | 490,031 | 2,920,324 |
| counter: raft_steps drop_segment | 862,647 | 46,502,907 |
| counter: raft_steps election | 907,800 | 10,281,258 |
| counter: raft_steps handover | 897,526 | 4,258,518 |
| counter: raft_steps handover_given_up | 49,568 | 54,179 |
| counter: raft_steps install | 549,598 | 1,545,238 |
| counter: raft_steps join | 606,806 | 1,833,821 |
| counter: raft_steps leave | 293,974 | 598,300 |
| counter: raft_steps log_damage | 102,933 | 312,581 |
| counter: raft_steps log_disk_full | 24,701 | 191,941 |
| counter: raft_steps lost_majority | 346,768 | 692,078 |
| counter: raft_steps resend | 862,264 | 9,623,137 |
| counter: raft_steps stranded | 571,059 | 1,971,229 |
| counter: raft_steps truncate | 142,227 | 196,870 |
| counter: raft_steps unfit_to_lead | 28,696 | 43,753 |
| counter: repairs | 46,603 | 74,558 |
| counter: shipped_records | 907,800 | 87,735,938 |
| counter: slow_requests | 832,165 | 10,344,297 |
| counter: transactions_timed_out | 266,285 | 639,026 |
| counter: upgrades done | 437,133 | 1,497,664 |
| counter: upgrades failed | 62,065 | 171,078 |
| edge: stopped by a failed write or sync | 335,846 | 788,048 |
| fault: CleanStop | 253,686 | 697,816 |
| fault: CutOffFromLake | 254,421 | 700,135 |
| fault: DamagedFiles | 253,866 | 700,579 |
| fault: DamagedLog | 253,990 | 699,535 |
| fault: DestroyedNode | 244,415 | 618,773 |
| fault: EchoedMoves | 253,837 | 700,844 |
| fault: EmptyDisk | 253,811 | 698,011 |
| fault: FullDisk | 253,602 | 697,682 |
| fault: HeldShipments | 254,099 | 698,953 |
| fault: Isolate | 253,391 | 697,131 |
| fault: Kill | 253,724 | 698,355 |
| fault: KillInMidWrite | 254,120 | 698,738 |
| fault: LakeIsolate | 254,065 | 699,985 |
| fault: LakeKill | 253,973 | 698,153 |
| fault: LakePause | 253,730 | 698,505 |
| fault: LakeSkewedClock | 254,309 | 700,702 |
| fault: OldDisk | 253,549 | 697,283 |
| fault: OneWayCut | 253,591 | 697,846 |
| fault: Pause | 254,450 | 698,148 |
| fault: PauseAndWakeCutOff | 254,202 | 699,370 |
| fault: PowerCut | 254,268 | 701,375 |
| fault: PowerCutEverywhere | 253,574 | 698,175 |
| fault: PowerCutInMidWrite | 253,820 | 699,879 |
| fault: SkewedClock | 253,731 | 697,807 |
| fault: SlowDisk | 253,961 | 701,197 |
| fault: SlowStore | 253,563 | 697,210 |
| fault: StoreAnswersLost | 253,681 | 698,741 |
| fault: StoreOutage | 299,313 | 743,684 |
| fault: evacuated region destroyed | 135,985 | 135,985 |
| fault: message doubled | 573,908 | 35,424,795 |
| fault: message late | 574,708 | 41,150,012 |
| fault: message lost | 574,764 | 43,382,426 |
| fault: shipment held back, then delivered twice | 59,736 | 317,059 |
| fault: unsynced writes dropped or torn | 321,530 | 744,987 |
| lake: an old home's batch arrived after the new home's | 274,293 | 1,813,267 |
| lake: committer taken over | 172,995 | 232,942 |
| lake: ingester changed | 459,941 | 895,244 |
| lake: put of head lost a race | 599,724 | 970,650 |
| lake: put of head with an unknown outcome | 454,167 | 705,364 |
| move: A to B | 497,920 | 1,050,727 |
| move: A to B to A | 128,358 | 256,339 |
| move: A to B to C | 84,985 | 162,005 |
| move: no outcome heard | 462,936 | 1,690,004 |
| move: refused | 273,260 | 1,053,932 |
| move: refused after the seal, and resumed | 5,959 | 6,524 |
| operator: change of members | 494,911 | 1,431,181 |
| operator: dead member replaced | 217,994 | 348,934 |
| operator: delete | 288,170 | 475,968 |
| operator: group founded in the storm | 220,156 | 252,632 |
| operator: group retired | 52,608 | 52,608 |
| operator: lock | 376,424 | 703,265 |
| operator: publish | 155,819 | 155,819 |
| peer message: copy | 566,399 | 9,437,223 |
| peer message: move answer | 572,055 | 21,204,982 |
| peer message: move offer | 586,832 | 21,162,507 |
| peer message: repair | 50,788 | 243,236 |
| peer message: shortage | 291,607 | 4,672,327 |
| request: BUFFER_FULL | 37,059 | 63,526 |
| request: CONFLICT | 249,884 | 474,064 |
| request: NOT_FOUND | 457,718 | 11,586,724 |
| request: OUTCOME_UNKNOWN | 787 | 1,024 |
| request: UNAVAILABLE | 1,957 | 1,973 |
| request: VERSION_RETIRED | 199,990 | 3,287,260 |
| request: interactive transaction committed | 786,219 | 4,512,869 |
| request: no answer | 862,089 | 20,690,246 |
| request: no leader found | 393,008 | 4,033,081 |
| request: read | 906,758 | 20,973,525 |
| request: read again in a read-only transaction | 634,851 | 1,950,101 |
| request: read at a node that has just woken | 254,081 | 2,021,516 |
| request: repeated with its key | 808,257 | 5,472,836 |
| request: repeated with its key after a move | 122,365 | 234,727 |
| request: sent on by a former home | 407,126 | 3,893,127 |
| request: sent to a former home just after a move | 177,499 | 269,901 |
| request: write acknowledged | 907,235 | 33,289,797 |
| statement: BUFFER_FULL | 218,597 | 3,902,829 |
| statement: SCHEMA_LOCKED | 185,213 | 657,250 |
| statement: SQLITE_CONSTRAINT_UNIQUE | 96,288 | 612,038 |
| story: Evacuation | 135,985 | 135,985 |
| story: Outage | 45,517 | 45,517 |
| story: Storm | 726,298 | 726,298 |
| story: a second storm | 109,066 | 109,066 |

## 100,000 seeds of 0.3.0

At `db7bf7e`, two of 100,000 seeds failed. Neither lost a write or gave a wrong row.

| Seed | What failed | Cause |
| --- | --- | --- |
| 20169015 | A group stayed closed after it was reopened | The product's. A closing and a reopening waited for the same leader, and were dispatched together. The reopening saw the applied state, still open, and was answered without a log item. Both are now always logged. The control plane never reopens a group, so no real cluster could meet this |
| 20029290 | A lake went on committing to another cluster's store | The simulation's. It forged that store by editing `head` and keeping its tag, so a put that was under way replaced the forgery. A real store gives each put a new tag |

With both mended, at `944cfbe`, those two seeds and 99,998 others passed. Some of them had also been in the first 100,000.
