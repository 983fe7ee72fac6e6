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
| Copies | A damaged leader that had just restarted could check nothing before its first commit, which needed a copy. The last sound member was then removed, in a change of members that was already under way | No member is removed while a scrub after a copy, or a repair, is pending |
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

At commit `fa36d31`, 293,750 seeds ran on 47 machines: 2,057 simulated hours. Four failed, none with a
wrong answer. Two were damage that a copy spread, and two the copy that waited for ever. Raft's own test
passed 102,000 seeds at commit `4f92aaf`.

| Reached | Seeds | Times |
| --- | --- | --- |
| counter: buffer_refusals | 79,039 | 2,576,892 |
| counter: checkpoints | 280,581 | 11,196,437 |
| counter: copies_installed | 178,031 | 491,084 |
| counter: damage_found | 26,178 | 47,461 |
| counter: engine_connections_opened | 293,706 | 3,936,612 |
| counter: failed_shipments | 186,142 | 5,486,924 |
| counter: moved_bytes | 190,556 | 29,537,585,540 |
| counter: moves done | 163,053 | 488,602 |
| counter: moves failed | 48,202 | 113,061 |
| counter: raft_steps behind_the_floor | 255,012 | 3,051,032 |
| counter: raft_steps change_members | 159,183 | 950,482 |
| counter: raft_steps drop_segment | 279,622 | 15,912,675 |
| counter: raft_steps election | 293,750 | 3,333,251 |
| counter: raft_steps handover | 290,399 | 1,378,015 |
| counter: raft_steps handover_given_up | 16,259 | 17,804 |
| counter: raft_steps install | 179,372 | 507,139 |
| counter: raft_steps join | 196,833 | 594,480 |
| counter: raft_steps leave | 95,574 | 194,259 |
| counter: raft_steps log_damage | 33,801 | 103,504 |
| counter: raft_steps log_disk_full | 8,480 | 68,667 |
| counter: raft_steps lost_majority | 112,548 | 224,405 |
| counter: raft_steps resend | 279,695 | 3,055,801 |
| counter: raft_steps stranded | 185,364 | 633,857 |
| counter: raft_steps truncate | 45,867 | 63,479 |
| counter: raft_steps unfit_to_lead | 9,326 | 14,031 |
| counter: repairs | 31,056 | 57,061 |
| counter: shipped_records | 293,750 | 29,377,453 |
| counter: slow_requests | 269,848 | 3,430,968 |
| counter: transactions_timed_out | 84,336 | 200,246 |
| counter: upgrades done | 141,955 | 485,233 |
| counter: upgrades failed | 20,192 | 55,914 |
| edge: stopped by a failed write or sync | 108,941 | 256,982 |
| fault: CleanStop | 82,380 | 225,483 |
| fault: CutOffFromLake | 82,525 | 227,360 |
| fault: DamagedFiles | 82,221 | 226,212 |
| fault: DamagedLog | 82,107 | 226,965 |
| fault: DestroyedNode | 79,362 | 201,685 |
| fault: EchoedMoves | 82,366 | 227,068 |
| fault: EmptyDisk | 82,203 | 227,064 |
| fault: FullDisk | 82,308 | 226,286 |
| fault: HeldShipments | 81,883 | 225,438 |
| fault: Isolate | 82,315 | 226,739 |
| fault: Kill | 82,136 | 226,680 |
| fault: KillInMidWrite | 82,499 | 227,783 |
| fault: LakeIsolate | 82,342 | 226,492 |
| fault: LakeKill | 82,457 | 226,593 |
| fault: LakePause | 82,403 | 225,618 |
| fault: LakeSkewedClock | 82,396 | 226,649 |
| fault: OldDisk | 82,006 | 224,731 |
| fault: OneWayCut | 82,294 | 227,514 |
| fault: Pause | 82,109 | 225,031 |
| fault: PauseAndWakeCutOff | 82,211 | 226,491 |
| fault: PowerCut | 82,126 | 228,117 |
| fault: PowerCutEverywhere | 82,316 | 228,689 |
| fault: PowerCutInMidWrite | 82,118 | 228,197 |
| fault: SkewedClock | 82,168 | 226,339 |
| fault: SlowDisk | 82,525 | 227,161 |
| fault: SlowStore | 82,423 | 226,105 |
| fault: StoreAnswersLost | 82,130 | 226,069 |
| fault: StoreOutage | 96,710 | 240,599 |
| fault: evacuated region destroyed | 44,276 | 44,276 |
| fault: message doubled | 185,830 | 11,325,900 |
| fault: message late | 186,090 | 13,171,194 |
| fault: message lost | 186,110 | 13,888,931 |
| fault: shipment held back, then delivered twice | 19,269 | 103,634 |
| fault: unsynced writes dropped or torn | 104,764 | 245,543 |
| lake: an old home's batch arrived after the new home's | 90,552 | 606,122 |
| lake: committer taken over | 55,575 | 74,374 |
| lake: ingester changed | 148,672 | 287,341 |
| lake: put of head lost a race | 193,712 | 313,358 |
| lake: put of head with an unknown outcome | 146,651 | 226,692 |
| move: A to B | 163,271 | 345,864 |
| move: A to B to A | 43,872 | 89,367 |
| move: A to B to C | 28,468 | 54,645 |
| move: no outcome heard | 150,300 | 550,946 |
| move: refused | 85,622 | 331,947 |
| move: refused after the seal, and resumed | 1,963 | 2,153 |
| operator: change of members | 160,705 | 465,367 |
| operator: dead member replaced | 70,746 | 113,101 |
| operator: delete | 93,273 | 154,021 |
| operator: group founded in the storm | 71,336 | 81,800 |
| operator: group retired | 17,127 | 17,127 |
| operator: lock | 122,076 | 228,250 |
| operator: publish | 50,503 | 50,503 |
| peer message: copy | 183,988 | 3,076,180 |
| peer message: move answer | 185,205 | 4,818,543 |
| peer message: move offer | 190,164 | 4,858,563 |
| peer message: repair | 32,507 | 160,466 |
| peer message: shortage | 95,841 | 1,552,223 |
| request: BUFFER_FULL | 13,794 | 44,681 |
| request: CONFLICT | 44,819 | 85,937 |
| request: NOT_FOUND | 147,925 | 3,758,640 |
| request: OUTCOME_UNKNOWN | 313 | 434 |
| request: SCHEMA_LOCKED | 675 | 682 |
| request: VERSION_RETIRED | 64,907 | 1,087,720 |
| request: interactive transaction committed | 255,542 | 1,514,704 |
| request: no answer | 279,678 | 6,760,090 |
| request: no leader found | 127,497 | 1,307,208 |
| request: read | 293,476 | 7,825,945 |
| request: read at a node that has just woken | 82,171 | 654,965 |
| request: repeated with its key | 262,426 | 1,830,653 |
| request: repeated with its key after a move | 41,987 | 82,618 |
| request: sent on by a former home | 133,805 | 1,295,122 |
| request: sent to a former home just after a move | 58,851 | 90,075 |
| request: write acknowledged | 293,573 | 11,117,438 |
| statement: BUFFER_FULL | 73,459 | 1,319,087 |
| statement: SCHEMA_LOCKED | 60,272 | 216,072 |
| statement: SQLITE_CONSTRAINT_UNIQUE | 31,016 | 198,471 |
| story: Evacuation | 44,276 | 44,276 |
| story: Outage | 14,499 | 14,499 |
| story: Storm | 234,975 | 234,975 |
| story: a second storm | 35,239 | 35,239 |
