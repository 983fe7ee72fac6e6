# Clients of our own, for phones and for Python

Sixteen of the 22 known losses of 0.4.1 were in other people's clients. Turso's makes each push anew from a lossy replay, and Python's `libsql` hides errors
and commits half of a block. Ten more known issues had been made by our patches for them. So we wrote `@tidewater/sync` and the Python package `tidewater`.

## The options for phones

| Option | Why not |
| --- | --- |
| A safe subset of Turso's protocol | Runs that lose data send the same bytes as sound ones |
| A wrapper round Turso's client | It ends only the losses from DDL. The replay and its faults with backups stay |
| PowerSync's client on our server | Its default tables refuse upserts, blobs and changes of key, and round large integers. It may suit a later facade for Flutter and native apps |
| Our own protocol on stock SQLite | Chosen. In 39 scenarios a prototype was never silently wrong, where Turso's client was in 10 |

## What changed from the prototype

**Values cross the driver as tagged strings.** The prototype needed a driver that keeps 1 apart from 1.0 and has 64-bit integers. The source of expo-sqlite and op-sqlite shows that
neither does: both round large integers, op-sqlite binds any number from 2³¹ up as REAL, and expo-sqlite on Android clamps a whole REAL such as 1e300 to a 64-bit integer. So SQL does the
conversions, and a synced value crosses as NULL, a double or a string. A REAL from 2⁶³ up crosses as 19 digits, which leaves its last bit to SQLite's parser.

**Undoing uses the push's own operations.** The prototype kept every cell of every changed row. Now the triggers log only the key and the assigned columns of an update, so a new title
doesn't copy the row's photo, and one function applies pulls, undos and redos.

**A download is held until it ends,** in memory and past 16 MiB in a temporary table. Applying it as it came would have blocked the app's queries on a slow link.

**Confirmed entries go again ahead of new ones,** until a pull covers them. Reviewing the protocol showed that otherwise a recovery could lose transaction 5, a push of 6 could move the
mark past it, and the phone would delete 5 as applied.

**A retry's stamp follows from the rejected one's.** With a fresh stamp, a backup and its original would each retry it, and the home would apply it twice.

**A later transaction depends on a rejected one only if one operation has all the values of a key that it made.** The prototype matched any one value, so a rejected key (job, 1) set aside every later write of a 1.

## adopt

The prototype could not be repeated. Now an old transaction's writer is its file and generation, and its `seq` is twice its last change's number. An empty transaction after the last
makes the home skip the unsafe ones for good, and a repeat asks for each outcome by sending the stamp with no operations. So the synced file stores nothing about adoptions.

The prototype also offered a push again if it had landed just after a pull. Files that 0.4.1 served note which cursor each pull's pages had, so that case is now recognised and listed.
For older files, whatever a pull replayed after the file's last push is listed, unless the home has it already.

Our first version dropped an unpushed upsert and counted it as applied. Turso's client logs the upsert's new row as its old one too, so it looked like an update that changed nothing, and
our only fixture with an upsert had been replayed by a pull. Now such an update is listed, unless the home has its values or an earlier change gives the old row. We then adopted 120 files
with random statements and no other writer: 96 ended equal to their homes, 24 had a transaction listed, and none differed in silence.

We wanted to report only the differences that Turso's client never logged. That needs the file as its last pull left it, which only the client's own format for reverting holds. So the report
compares with the home, and includes what others changed since.

## Python

A baton is used once, and a transaction whose request got no reply is lost until `rollback()`. Three details came from tests:

- A key can't cover a request that leaves a transaction open, as a `COMMIT` that breaks a deferred key does. So `COMMIT` goes with a conditional `ROLLBACK`.
- A script that opened a savepoint outside a transaction was rolled back in silence when its request ended. It is now refused.
- SQLAlchemy returns a connection to its pool without a rollback after a failed commit, so the dialect rolls back itself.

DDL begins a transaction, unlike in `sqlite3`. That makes Alembic's batch mode atomic with no setting. Reads begin none, since the server ends a transaction that idles for 5 s.

## Speed

A release build of `9ac4ea5a` ran `bench.js` six times on an idle 32-core machine. The runs' medians of a first sync were 1,003, 1,170, 1,291, 1,007, 1,023 and 1,087 ms, against a
target of 2 s. Those of an edit and its sync were 12.8, 13.7, 13.8, 12.8, 14.6 and 12.9 ms, against 50.
