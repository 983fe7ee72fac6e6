# Staging, pausing and withdrawing a release

## The problem

A wrong backfill, `price = price / 100`, reached all 1,035 workspaces of a trial in 7.4 s. The only repair was a restore of each,
which also deleted later writes. A release had to be able to reach a few databases first, stop, and be taken back.

The options below were weighed by reading the code that each would touch. Only the chosen ones were built.

## Where a rollout lives

| Option | Verdict |
| --- | --- |
| A table in the catalog, with a call, a log item and a shipment of its own | Publishing, founding a group, moves, reseeds and the lake would each need a second path. A version could also arrive before its stage, and reach everybody |
| A field of the stored version, which the digest leaves out | Chosen. A change sends the version again, and each holder keeps the later rollout |

So a group that logs a change appends the version to its list once more, and the shipper takes it to the lake like any other. The lake
calls no time complete until it has that entry, so a query at the present sees a release that has returned. A move's target asks for
the version again if its rollout is older. A change costs each group the bytes of one version.

The catalog counts an app's changes. That count guards each write against a rival, and keeps a group that is being founded from
opening without the last pause.

## How a database is kept back

A database upgrades in many places: writes, reads, previews, the sweep, retries and large rewrites. A test of the stage in each would
miss one sooner or later. They all ask one function for the database's app, so that function gives a database outside the stage the
app without its newest version. An app with no rollout pays for one test of an `Option`.

That doesn't stop an upgrade that is running on another thread, so each is checked again as it is logged. The simulation catches the
lack of that check, as `finish-a-paused-upgrade`.

A share goes by a hash of the app's and the database's names. An id would not do, since a fork must pick its version before it has one.
The version is left out of the hash, so a corrected release meets the databases that showed the fault.

## Withdrawing

Running the file backwards is impossible for a rebuild, and would make every database that never took it pay twice. Instead, version
N + 1 is compiled as an empty migration on N - 1, and a database's path from one version to another leaves out both N and N + 1 unless it
starts at N. Upgrades already go from storage to storage, so a database at N needs no new machinery.

Three things of N carry over. Its ids are never given again. A column that it retyped stays retyped, or the way back would convert
values that history holds as written. That makes every database rebuild that column's indexes. And a virtual table that it added is
dropped by a statement that only a database at N runs.

Keeping N live was the other choice. Its clients would then read columns that no backfill had filled, and a database that failed on
one of N's names or formulas would still fail. So its clients are refused, and what it added leaves storage.

One guess was wrong. The way back has no copy of a migration's, so it relies on the test for whether a rebuild changes keys. That test
left out a table that gains rowids, which no file can do without a copy. Seed 870 of the withdrawn random files showed history with the old keys.

A virtual table that N dropped or remade can't come back: its contents are gone, and the lake still has rows under its old ids. Staging
tries the withdrawal first, and refuses a version that has none.

Files map to versions by rank, and a withdrawal uses up two numbers. The command line matches files with published texts, so the
withdrawn file may stay, change or go.

## The lake

The index of apps notes the snapshot and time at which each stage ended, and a cut shows the last version that had ended by then.

The feed's updates at the end are made as they are read, like restatements. They have that snapshot, and the LSN and time of their
database's last record before it. With the time of the end, such an update could be dated after a later write from a group that lags,
and so seem to undo it. The cost is that only a consumer that follows snapshots gets them, as the manual's does.

Withdrawing a version that analysts have had brings back what it dropped, which older clients may have written meanwhile. A feed in SQL
is refused across that. An app's stream at first went on without those values. It now gets the same updates, for every database, since
a refusal would make its consumer load all of the app's tables again.

## The automatic stop

The driver already asks every group for its status every 2 s, so it decides. A group can't, since it may hold one database of a stage.

A version that had no stage never stops by itself. A failed upgrade harms no data, and the version's clients may be out already: a
stop would refuse them at every idle database, and so turn a few failures into an outage.

## What it costs

These are single runs of a test build, on one region with no added latency and a machine with a load average of about 100.

| Step | 20 databases | 3,000 databases |
| --- | --- | --- |
| `publish --stage 5%` | 118 ms | 97 ms |
| Widening, over HTTP | 36 ms | 26 ms |
| `rollout --pause` | 89 ms | 102 ms, in the middle of the sweep, with no upgrade after it |
| `rollout --withdraw` | 93 ms | 84 ms, and 0.9 s more until all 1,165 that took it had left it |
