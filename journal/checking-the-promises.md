# Checking the promises against what clients saw

Testers who wrote none of the code recorded clients' requests while nodes were killed, paused, cut off and put back, and checked
each record against the promises, with the checker unchanged. All runs used unoptimised builds on one busy machine.

| Code | Seed | Requests | Faults | Broken |
| --- | --- | --- | --- | --- |
| 0.3.0 | 3801 | 110,003 | 202 | C6: a copy of the present lacked an acknowledged write. Since fixed |
| After most of the fixes, every phase | 90613 | 776,862 | 184 | P8, only under a bulk load, with a lag of 74 s. Since fixed |
| Still before the fix of P8, nearly every phase | 60611 | 436,160 | Not noted | P4, where a name was used again. P8 and L1 under a bulk load. P1 and R1 by a fault of the check: see below |
| The same code, with spare edges and a short retention | 60612 | 207,057 | Not noted | P4, where a name was used again. Since fixed |
| The same code, the other phases | 60615 | 265,207 | Not noted | None |
| After the fix of P8, by its author: `buffers` and `bulk-load` | 41 | 161,416 | 5 | None. The longest lag was 15 s |
| The same phases later, while another test's two lake nodes and three busy loops shared the lake's one core | 42 | 168,224 | 5 | P8, with a lag of 48 s. See [the bug](bugs/bulk-load-outruns-the-lake.md) |
| The same, without that test | 42 | 142,057 | 5 | None. The longest lag was 15 s |
| After the fixes of reseeds and reused names, by their authors: all phases but the last | 20106 | 989,240 | 177 | P1 and R1, by the same fault of the check. The longest lag was 17 s |
| `7ce5712`, by its authors: all phases but `stalled-lake` | 20107 | 729,576 | 181 | None. The longest lag was 16 s |
| The same, `stalled-lake` with the mended check | 20108 | 51,809 | 4 | None |
| The same, by the tester of the core: every default phase | 60417 | 527,784 | 222 | R1, once: a lake node stayed down when `dev start` came 0.2 s after its kill |
| The same, `mixed`, `stalled-lake` and `storm` with the mended check, spare edges and a short retention | 60418 | 280,879 | 199 | None |
| The same, `calm` | 60420 | 84,965 | 0 | None |
| `acff9ce`, every default phase, `--seconds 75` | 30106 | 916,427 | 175 | P9, in 2 of 9,582 checks, in `buffers`: us-east-1 used 44.7 MiB of its 24.0 MiB. The longest lag was 16.0 s. The record was lost. [Since fixed](bugs/moves-overfill-a-buffer.md) |
| The same, `buffers` four times, to find that cause | 30106 | 201,926 | 12 | None, which clears nothing: the bug needs an evacuation at the right moment |
| The same, by the tester of the core: every default phase but `store-put-back`, which it didn't reach | 90417 | 1,044,860 | 176 | P1 and R1 in `stalled-lake`, by the fault of the check that is told below. X1, for a request that the next phase's kill cut. Both are the tester's reading, and the record was not kept |
| The same, `store-put-back`, `stalled-lake` and `mixed`, with spare edges and a short retention | 90418 | 164,134 | 18 | None |
| After the fix of P9, by its author: `buffers` four times, and `destroy-evacuated` | 30106 | 197,976 | 14 | None. The fullest buffer had 30.1 MiB, where the check allows 36 |
| `a18de66`, every default phase | 30107 | 931,815 | 182 | P8 in `bulk-load`, with a lag of 54 s. For 80 s its tester had pinned other load to the lake's one core |
| The same, `bulk-load` alone, twice | 30107 | Not noted | Not noted | None. The longest lags were 16.5 s and 20.7 s |
| The same, by the tester of the core: every default phase but `store-put-back`, which it didn't reach | 40107 | 684,389 | 183 | P1 and R1 in `stalled-lake`, by the fault of the check that is told below: the "old" copy and the newest both ended at snapshot 1570. P8 held |
| The same, `stalled-lake` and `store-put-back` | 40107 | 71,127 | Not noted | None |
| `349b3fb`, a test build on a loaded machine: every default phase, `--seconds 90` | 81347 | 954,628 | 198 | None. L2 was not exercised. The longest lag was 13.1 s |
| `0178dac`, `calm` | 6604 | 180,980 | 0 | L2. The endless statement was stopped after 30 s, but its leader had handed over just before, so it ran again at the next and passed the client's 45 s. The router has long given each leader its chance. `c12332ff` held in one run with that seed |

A run with spare edges and a short retention (seed 90614), on the code of seed 90613, broke nothing.

In seeds 60611 and 20106 the lake committed nothing between the check's copy of the store and its putting that back. So the "old" copy was
the newest, and the lake rightly went on in it, until the check deleted it. The phase `stalled-lake` should wait for a commit after
its copy. An independent review agreed, and found a copy of the check that does so as strict.

## From 0.4.0 on

The testers were models, on one busy machine. "Extended" is a tester's copy of the first check, which replays random sessions on stock SQLite, and adds
page caches of 256 KiB to 1 MiB, read-only transactions among writes, changes of key and leases that run out.

| Code | Check | Seed | Settings | Broken |
| --- | --- | --- | --- | --- |
| `435b3cf9` | First | 91001 | `mixed`, `storm`, `rolling`, `buffers` | None, in 114,357 requests and 96 faults |
| The same | First | 91010 | `group-put-back`, `revoke-stopped`, `stalled-lake`, `store-put-back` | None, in 106,024 requests and 13 faults |
| The same | Together | 91002 | A jurisdiction, no late withdrawals | F4, H10 and ST6, in 1 of 43,616 checks. The check seems to give a new consumer a staged table's rows. That was not confirmed |
| The same | Together | 91004, 91009 | Large upgrades and full buffers; a write-off | None |
| The same | Extended | 91003, 91005 | `calm`, `leases`, `mixed` | E2 and P1, by two mistakes of the copy, which were then mended |
| The same | Extended | 91006, 91008 | Also `storm`, `buffers`, `destroy-evacuated` | None |
| The same | Extended | 91007 | `calm`, with writes that follow a read-only transaction | Fourteen promises, by [a known bug](bugs/write-after-a-read-only-transaction-brings-old-pages-back.md). Homes also gave `SQLITE_CORRUPT` |
| `3511b074` | Extended | 90417, 90533 | With that trigger, on two databases and on one | None, in 164,888 and 142,799 requests |
| `b7d8ed22` | First | 100371 | Phases of 30 s, without `bulk-load` | None, with 130,081 acknowledged writes |
| `2ed91663` | Together | 101377 | | The check crashed on synced files' new `__tw_sync_` tables. With those taken out of the record, 64 checks held and three broke: two `WITHOUT ROWID` releases and 16 streams got the new refusals, and eight comparisons of feeds differed. The three of those that were read begin at a snapshot that no stream delivered. The tester takes all this for an outdated check, which a later tester's mended copy confirmed |
| `819c7a5b` | Together | 92001 to 92004 | | The check crashed, or broke as above. It was then mended in 73 lines: it ignores phones' `__tw_sync_` tables, retires versions for `WITHOUT ROWID`, and accepts a stream's end where its own plans reuse a name. Its selftest caught 67 of 67 |
| The same | Together, mended | 92007 to 92010, 92015, 92017, 92022 | Each setting of its README, a small cache and short leases | None |
| The same | Together, mended | 92021 | A put-back and a reseed, with many releases | V1, in 1 of 164 checks: a pause lifted a retirement |
| The same | First | 92006, 92019 | All phases but `bulk-load` | None. X1 had 37,515 checks |
| The same | Extended | 92014, 92020 | Small caches, leases, `rolling` | None |
| The same | Clean stops in a row | 92005 | | X1 and X2, in 516 of 12,888 requests. Of those, 197 were a refusal after a read-only transaction, and the rest were mistakes of the load |
| The same | Clean stops in a row | 92016, 92018, 92023 | With moves and a spanning region | None, in 165 stops and 197,035 short requests. A separate case shows that a stop hangs up on a request of over 32 s |
| The same | Random changes of key | 1000 to 1041, 2000 to 2041 | No faults | None, once a mistake of the load was mended |
| `1307b89f` | First | 202701, 91101 | All phases but `bulk-load` | None. The second had 556,652 requests and 150 faults |
| The same | First | 91102 | `rolling`, three times | None. X1 had 166,758 checks in 36 clean stops |
| The same | Together | 91201, 91202 | The second with a put-back, a reseed and a write-off | The check crashed as above. Another tester mended it anew, for the same three reasons, and both records then held |
| The same | Together, mended | 91203 to 91206 | Each setting of its README, a small cache and short leases | None. Its self-test caught 66 of 67 falsifications of one record, and 66 of 66 of another |
| The same | Replay | 1 to 8, 10, 11 | A new checker that replays on stock SQLite: small caches, read-only transactions, changes of key, full buffers, narrow links | None, once a mistake of its feed's consumer was mended. Leases that ran out had only six checks |
| The same | Replay | 9 | Links of 8 Mbit/s, saturated | No wrong data, but 98 elections and 15 unknown outcomes with no other fault |
| The same | The drills `spanning-region-lost` and `zone-lost` | 202702 | | None |
| `5e210718` | First | 202712, 310911 to 310913 | All phases, with `bulk-load` apart | None. The last three had 979,000 requests |
| The same | Together | 202711, 310901 to 310905 | Each setting of its README | **F1** in every run, by [a plain LSN under a reused name](bugs/listener-resumes-in-a-namesake.md). **F4** in two, by [a repeated cursor](bugs/apps-stream-repeats-a-cursor.md). There were false alarms as above. With disasters 17 checks broke. Five databases were traced, all to F1's refusal, and the rest were not |
| The same | Together, mended more strictly | 310941 to 310945 | Many releases, disasters, latency | None in three. One had a false alarm of ST2. One had the repeated cursor, a stream that ended at a plain rename, and a put-back that its model didn't recognize |
| The same | Replay | 310932, 310933 | Leases that run out, emptied edges, stages | None. Seed 310931 gave no verdict, by a wrong flag |
| The same | The drills `spanning-region-lost` and `zone-lost` | 310921, 310922 | | None |
| `94ec4b3d` | First | 912702 | Eight phases | None, in 409,493 requests and 110 faults. Seed 912703 was cut short by its tester's timeout, and gave no verdict |
| The same | Together, and its stricter copy | 912701 | | **F1's refusal** again, 507 times, which the checks count against E2, F3, H8 and H11. The original also had the false alarms above. No loss or wrong answer was found |

Two small mends came after those runs, of a repeated write-off and of drizzle-kit's copy.

[Each promise's judge](judges.md) is listed apart.

`scripts/test-update` took a release build of 0.4.0 to a test build of `d365cd76`, back, and forward again, and finalized. Every promise held, with 46,825
acknowledged writes. It held again with `1307b89f` and `5e210718`, and with a release build of 0.4.1. That was installed from a local git URL and from its archive, and both ran the demo outside the checkout.

A whole run of CI at `3697e420`, beside builds and testers, failed 1 of 2,655 tests: [the simulation's list of paths](bugs/simulation-misses-a-path-by-chance.md).

An independent reader judged the mended copy of Together somewhat weaker than the original. It excuses a wrong refusal just after a reload, doesn't check deletions
in a stream's gaps, and never stages or withdraws a `WITHOUT ROWID` release. A later tester agreed, and made the stricter copy.

## Together joins the project

Each tester had mended Together anew, so one mended copy is now `tests/promises`. Its first commit is the unchanged original.
These are all the changes to what it judges.

### False alarms

| Alarm | True cause | Change |
| --- | --- | --- |
| An app's stream ended with `PAST_RETENTION` | The manual documents that end, at a release that reuses a name or brings one back. Every withdrawal of a released version does so here, since the table `stamp` gets its column's old name back | The refused consumer finds by bisection the first snapshot that it can't reach, the *gap*, and reads the versions on both sides. A new rule accepts the end only if the model's own plans make the named table unfollowable between those two, nobody got an event of the gap, and the consumer had every earlier event. If the gap expires or is lost before it is found, any two successive versions may explain it |
| "The feed has each write once" | No stream delivers a gap's records, so they had no snapshot, and the judge expected none of them. With seed 8 the unplaced rows were from snapshots 48, 61 and 90, and streams had ended after 47, 60 and 89 | That judge is unchanged. Each database is read just before and at each gap, and the positions in the replies place the records. The steady consumer reloads at the gap itself, so it misses nothing else. Deletes in a gap come from `history._deleted_databases`, and a new rule compares all deletes with the clients' calls |
| A `WITHOUT ROWID` release got `BAD_REQUEST` | The manual refuses it while an older version is live | That error is accepted only if the model says that the release takes a table's rowids and leaves an older version live. A new rule demands the refusal. Three in ten are then published with a retirement. Such a release can't be staged, and the check doesn't withdraw it |
| A feed that was bounded by `_time` got `PAST_RETENTION` | The manual refuses it while a database has yet to take a column's default | It is accepted if the named version added a default or a formula, and some database was behind it or can't be placed at that moment |
| After a put-back, one database differed from the model everywhere | A reseed's event has only the rows that differ. The model took them for the whole table, and so didn't see that a write after the backup was lost | It applies the event to the last state, and looks for that result among the states from before the backup |

The search for a snapshot's record now also copes with records that nothing has placed, which had broken its order.
One wrong guess: a record with the cause `upgrade` was taken as placed once any app's stream had it. The end of a stage repeats such a record later,
so an upgrade in a gap takes the earlier snapshot, as it already did between two streams.

### New behaviour of the product

| Subject | Change |
| --- | --- |
| A reused name | If an earlier database had the name, the record after record 1 may have any LSN, provided that it is an empty one whose event says `"after": 1`. No other gap is new. New rules demand that every LSN above 1 is above all that the name has had, that an earlier database's cursor gets no record, and that a reseed comes only in a disaster. Listeners still send plain LSNs, now also 1, and a refusal of one is still a breach |
| A stream's `start` event | It is no record. A new rule compares it with the cursor that was asked for |
| Releases that move data | A new kind of release copies a column and drops the original. New rules demand its refusal unless it abandons writes or retires all older versions, and forbid asking any other release for `abandon_writes` |
| Restores | The operator accepts the doubts that an error names, and sometimes restores two tables. The rows are judged as before. A new rule demands that each doubt in a successful reply was accepted |
| Pulls | Phones speak the protocol themselves. A pull had to equal some state during the call. It must now equal the state at its own LSN, which must not be below one that was seen before the call. Its mark must cover just the transactions in those rows. The rule that a synced file can be read and written went with the Turso clients, since there is no file now |
| Pushes | A transaction is still applied at most once, and in its writer's order. Now each one that a reply calls applied must be in a record, each rejected one in none, a repeat must get the first outcome, and a rejection must have a true cause. A tenth are made to be rejected. A push that fails with any error may have applied some, as the protocol says. `marks` has `AUTOINCREMENT`, without which it takes no pushes |

The selftest now fails if any falsification that could be made is missed. One for each rule used to be enough.

## The cases that CI leaves out

All 222 ran at `994939ad` or `f681a4e2`, two to four at a time on a busy machine, with test builds of this and the five earlier versions. 198 held, and 22 failed as their open bugs should.
`stop_listener_cannot_resume_in_a_cut_off_region` failed by a race that this round had made, which was then narrowed. `stop_damaged_fresh_file_stops_all_iceberg_loads`, an open bug, broke in its set-up.
On a release build of 0.4.1 the first held, and the second failed as it should.

## SQL under the sanitizers

An independent tester, which was a model, sent 155,542 generated statements and 124 of its own to a cluster whose SQLite had assertions and sanitizers. Nothing was reported.
That build needs the feature `tidewater-sqlite/checked`, and jemalloc must not replace `malloc`.

## The independent review of `tests/promises`

A reader who had not changed the check, and was a model, ran it once with seed 31 for 150 s, on a test build of about `9ac4ea5a`. No write was lost and no row was wrong. The selftest caught
all 81 falsifications. Two rules broke:

- The cursor 1 was refused four times under a reused name. The manual allows that where a holder of the name was created with rows, and the check didn't.
- A push that was written under a withdrawn version had the withdrawal's number as its `_schema_version`. Such a push runs under a live version, and the manual now says so. The check didn't.

It also found these weaknesses. The next section says how they and those two false alarms were mended.

- A push that fails with any error may count as applied. The protocol allows that only for four codes, and for no reply.
- `is_held_back` excuses a refusal once any one database can't be placed, and ignores the column that the error names.
- `is_rightly_refused` would pass a server that ignored `abandon_writes`.
- Every listener sends a cursor, so the rule on the `start` event is never exercised.
- The check's two libSQL replicas went with Turso's phones, and the fault run's phones now pull from the home. So no run under load and faults reads the lake nodes' copies of pages.

## The check before the edge's new shell

An independent tester, which was a model, made these changes. Each stricter rule has falsifications in the selftest.

| Subject | The rule now |
| --- | --- |
| A push that fails | It may have applied something only if it had no reply, or one of the protocol's four codes |
| A feed that is held back | The error must name a default or formula of that version, in the table that the query replays. Some database's own records must show that it may be behind |
| `abandon_writes` | A release or a withdrawal must be refused until each moved column is named. It may be asked only for a moved column that it has not named |
| The cursor 1 | Under a reused name it may be refused only if a holder was forked, seeded by a release, erased, expired or lost, or if there were over eight |
| A push under a withdrawn version | The feed may show a later version, if all those before it may have been gone by then |
| `start` | Some listeners give no cursor. They must get `start` first, at a record from during their request. No other listener may get it |
| Replicas | Real libSQL replicas sync, write, change nodes and are killed. Each sync must leave a state from during its call, and each file must catch up in the end |
| Phones across a loss | The model now knows which records a disaster took back. What a phone is told afterwards must hold of the others, and a pull across a reseed must be a snapshot |
| The Node package | One process uses the app's databases and 60 append-only ledgers. A ledger's last contents order all its calls, so they are judged exactly |
| A gap of an erased database | No read can place its records, so the feed's own word for that snapshot is taken. This was a false alarm |

All runs used unoptimised builds, on a machine whose load was two to three times its cores.

| Code | Seed | Settings | Broken |
| --- | --- | --- | --- |
| Main before the new shell | 101 | The defaults, for 150 s: 10,627 writes to the app, 60,063 calls to ledgers, 274 syncs of replicas and 30 faults | **Y3:** 4 of 19 files never caught up, by the first bug below. The model followed all 10,552 records. The selftest caught 125 of 125, and had no falsification for one older rule, which was then mended |
| The same | 5 | A put-back, a reseed and a write-off: 77,606 calls to ledgers. 18 pulls crossed a reseed, and 19 lost transactions were applied anew | **Y3:** one replica never caught up, probably by that bug. Another 13 failures of replicas were broken links that the check didn't yet know, or the second bug |
| The same | 102 | The package with its own `createClient`, over HTTP, with a page cache of 1 MiB and no replicas: 40,775 calls to ledgers | None |
| About `982303b9`, with one loop | 103 | The same for 120 s: 33,409 calls to ledgers and 29 faults | None, once the rule on the cursor 1 knew of seeded tables |
| The same | 105 | With replicas and no releases, for 80 s: 410 syncs and 17 faults | None |
| Main before the new shell, with `reply-before-commit` planted | 104 | 18 of the usual faults | None, so the check **missed** it. No edge was cut off from all others. That fault is now drawn in 4 of 15 cuts, and was in 1 of 12 |
| The same | 104 | Seven such cuts, and no other fault | P1, in 50 of 4,682 calls to ledgers and 4 of 328 other writes through the package |

None of these runs spoke the direct protocol, which no edge had yet. They found no lost write and no wrong row, and two stops:

- Once a release is withdrawn, replicas on an earlier version hang in their syncs. By the code, `Follower::next_page` refreshes its subscription and then waits on the old one's inbox.
- If the lake is away when a replica is first opened, libSQL tries an older protocol, and leaves a file that it never opens again.

### Two changes to the fault run

The same tester read these, and did not run them.

| Change | Is it as strict as before? |
| --- | --- |
| `cc29173b`: readers fall back to `as_written(value_1)` | For rows, yes: each value and its class are still compared, and the Iceberg reader now also compares the plain column. For refusals, no. The first refusal is never recorded, so one that has no blob behind it passes, whatever its code, and so does a question that is refused once and answered another time. The record should have it, and the check should demand a blob among the selected rows |
| `7de922c1`: `Note::Finalized` | In a plain run, yes. In an update it rightly excuses a reuse before finalizing, but it goes by the time of the *delete*. So a name that is deleted before finalizing and created after it is not judged, though the manual promises that skip. Nor is a database that lives through the finalizing. The check should keep the floor, and demand it of each database that is created after the note. The excuse also applies when both builds have one cluster version, and no falsification shows that the floor's rule can fail |
