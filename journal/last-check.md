# The last check of the promises before 0.5.0

A model that had written none of the system listed the promises of the brief and the manual, and ran
[`tests/promises/check.py`](../tests/promises/README.md) against them. That records what clients send and get while nodes
fail under load, and judges the record. No run showed a lost write or a wrong row. Two faults of libSQL's replicas were
found, and one late erasure is unexplained.

The lock, the surges and the mends below are changes to the check in `bdf460cd`, `e078809c` and `eb391acf`. The last two runs used them whole, and earlier ones as far as they had been written.
A second reader then found that two mends excused too much, and both were narrowed after the last runs. A record is now left unplaced only if its gap was refused with `PAST_RETENTION`.
A database is mended for a replica only if it has the row that makes upgrades fail. That reader also noted that the fault run of an update doesn't require its phones to pull after finalizing, which is still so.

## The promises, and the rules that cover them

| Promise | Rules, as the report prints them | Not covered here |
| --- | --- | --- |
| P1. An acknowledged write survives a crash | An acknowledged write is in the record that its reply named. A call that succeeded has left its entries | That it was synced on two machines, since a kill loses no unsynced write. The simulation has that |
| P2. It reaches the lake once, and a repeat under a key adds nothing | A write is applied once. No refused write is applied. The feed has each write once. The lake has each entry of a ledger once | A key that is hours old |
| P3. A home is linearizable, and a former one is fenced | A home has the rows that its records must have left. No position is below one that was seen. A call misses no entry that was seen before it began, and follows none that was sent after it ended | Clients that forbid forwarding, and a write-off of a region that still runs |
| P4. A snapshot has a prefix of each database | A query has every database's rows at its moment. An app's stream has each database's records in turn | |
| P5. Snapshots only rise, and keep their answers until they are refused | The newest snapshot never falls. A question has the same rows whenever it is asked. Only an expired moment is refused as one | Wrong clocks |
| P6. Rows keep their writer's version | The past has the rows of its moment. The feed has each write with its writer's version | Changes of a primary key, imports and undone upgrades |
| P7. Writes that break a locked schema are refused, and so are retired versions | A write that breaks a locked schema is refused. A lock refuses only a write that breaks it, while it may be in force. A write beside a lock is applied wholly, or not at all. A retired or withdrawn version is refused | The lock beside pushes, restores, forks, stages and withdrawals was tried once by a script, and held |
| P8. The lake lags by under 30 s | Every write is in a snapshot after 30 healthy seconds | Lag at the customer's scale |
| P9. A full buffer refuses writes, and drops none | No read gets `BUFFER_FULL`, and the rules of P1 and P2 under `--buffer 2MiB` | That no write is refused before the buffer is full. The end of a lease |
| Listeners, phones, replicas, restores, forks, exports, erasures, residency, Postgres and Iceberg | About 70 further rules | Users' sync tokens, the packages `@tidewater/sync` and `tidewater`, Hrana's WebSockets, TLS, revocation, damaged disks and updates |

## What was found

**A replica's write can commit and yet get a lasting error.** This had been taken for a false alarm. libSQL pulls after each
write, even a failed one, and throws the pull's error in place of the write's reply. The server warned of that only in passing
errors. So a write committed and got `CONFLICT` or `VERSION_RETIRED`, which the manual said meant "not applied". The server can't
tell which pull follows a write, so `cbe5f420` puts the warning in every such error. The check now counts that write's outcome as
unknown, and still judges the pull's error by its cause.

**A replica that names no version can't sync while its database is left on a retired or withdrawn one.** Seed 108 met this, and
it repeats with no fault: publish with `--retire-before` a migration that fails in one database. Each request makes a new copy on
the lake node, whose keeper is refused as a client of that version. One sync made 188 copies in 20 s. On a withdrawn version a phone's
snapshot is refused too. Mending the database ends it. It is [open](../docs/known-issues.md), and the check goes on reporting it.

**One erasure was still overdue two minutes after the last fault**, in seed 112. `lake.erase_seconds` was 30, the lake had just gone
from 2 to 16 shards, and the machine's load was about 100. The batch before it finished 90 s after that fault, so this one was probably slow
and not stuck. The run ended before that could be seen. A second run of that seed, on a quieter machine, held, which proves nothing about the first.

A wrong guess was that a phone's snapshot, which is paged by rowid, would miss rows that get other rowids meanwhile. It missed none beside a
rebuild, a reload, `VACUUM` or an update of rowids, since each new rowid is logged as a change.

## False alarms

| Alarm | Why it was the check's fault | The mend |
| --- | --- | --- |
| An error in `current_generation` | `GET /info` puts a passing error there on purpose, and the check took it for an unexplained one | It reads the code, and judges it as any other |
| A replica of a version that its database can't reach never catches up | The manual says that it gets `CONFLICT` until the database is mended | The check mends the database, and then demands that the replica catches up. No run has needed that write yet, so it is untried |
| Seed 105: a consumer keeps a deleted row | The model gave a consumer that started during a stage the rows of a table that it couldn't have loaded | It loads only the tables that analysts had |
| Seed 102: the past and the feed differ from the model | A snapshot that ends the app's streams expired before it had been read, so the model put its records in a later one | Those records count as unplaced. That leaves out 2 of 563 reads of the past and 16 of 1,500 comparisons of the feed in that run, and 1 of 3,114 in seed 105 |

`--selftest` caught 138 of 138 falsifications of seed 101 before the last three mends, and 137 of 137 of seed 118 after them. Each
record exercised 109 rules.

## Threads

With `--threads 4` a cluster has 37 groups, or 49 with `--edges 4`. The usual load never made an edge take a second thread, so `--surges` was added. Even that does
nothing on a busy machine, since an edge adds a thread only if one gets 80% of a core. Seed 118 had idle cores, and the default rule chose 1, 2
and 4 threads in 174, 19 and 31 samples. "Any" below means `TIDEWATER_LOOP_THREADS=any`, which gave 1 to 4 threads in about equal shares. In every
run, most samples of the edges had a connection of the direct protocol.

## The runs

"Writes" are those to the main app, "calls" are those to the ledgers, and "locked" counts the writes that had to be refused under a lock. Most
runs shared 16 cores with builds, at a load of 100 to 280. The modes are those of the check's README.

### At `e0ff12a4`

| Seed | Mode | Loops | Faults | Writes | Calls | Locked | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | Plain | 4 | 28 | 12,156 | 52,414 | 389 | Held |
| 102 | Retention | 4, any | 21 | 3,481 | 10,468 | 70 | A false alarm. Held when judged again |
| 112 | Retention | 2 | 19 | 5,401 | 22,524 | 202 | **Broken**: the late erasure. The last reads were never made |
| 112 | The same again | 2 | 18 | 10,383 | 57,804 | 328 | Held |
| 103 | Full buffers | 4 | 16 | 5,470 | 39,527 | 131 | Held |
| 104 | Latency and S3 | 2 | 19 | 6,353 | 36,065 | 138 | Held |
| 114 | The same, with 60 to 200 ms | 4, any | 19 | 9,140 | 64,236 | 451 | Held |
| 105 | Three disasters | 2 | 12 | 10,039 | 60,240 | 159 | A false alarm. Held when judged again. The model followed 10,309 of 10,789 records |
| 115 | Three disasters | 4 | 9 | 13,847 | 93,914 | 237 | Held. The model followed 11,180 of 14,839 records. One reseed took 220 s |
| 106 | Many releases | 4, any | 20 | 6,526 | 18,498 | 133 | Held |
| 116 | Many releases | 2 | 22 | 9,656 | 38,027 | 218 | Held |
| 107 | Busy app server | 4 | 26 | 10,815 | 108,998 | 157 | Held |
| 117 | The same, with more faults | 4, any | 32 | 3,641 | 6,454 | 25 | Held |
| 108 | Surges | 4 | 20 | 3,178 | 9,862 | 67 | **Broken**: the replica on a retired version |
| 118 | Surges, on idle cores | 4 | 15 | 11,329 | 42,028 | 265 | Held |

Seed 113 was stopped in its first minute to free the machine. Seed 130 was a run of 20 s with no faults and many failing upgrades, and held.

### At `8adad7b1`, after the last fixes

| Seed | Mode | Loops | Faults | Writes | Calls | Locked | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 201 | Surges and cold pages | 4 | 26 | 11,791 | 61,440 | 438 | Held, in 109 rules. The model followed all 11,289 records |
| 202 | A reseed, which took 14 s | 2, any | 11 | 11,270 | 62,817 | 477 | Held, in 109 rules. The model followed 11,047 of 11,409 records |

In seed 201 the default rule chose 1, 2 and 4 threads in 213, 9 and 49 samples, and all 503,210 reads of the surges got their own answers. In the two runs,
all 19 lasting errors of replicas' pulls had the new warning. A put-back, a write-off, a short retention and full buffers were not run again at this commit.
