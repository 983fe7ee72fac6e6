# Sync at the home

**The problem.** Sixteen of 22 known losses were in other people's clients, and ten known issues came from our patches for them. Turso's client
makes each push anew from a lossy replay. About 4,500 lines of notes and triggers tried to recover what it left out, and still a phone's insert
overwrote the office's row with no error. So we removed that protocol, and serve [our own](../docs/sync-protocol.md). This entry is about the server.

## Where the marks are

| Option | Outcome |
| --- | --- |
| The engine's store of idempotency keys | Its values expire, and it doesn't reach the lake, so a recovery would bring rows without their marks |
| A new field of each record | Every format on the way to the lake would change |
| An own table, `tidewater_sync_writers` | Chosen. Failovers, moves, forks, recoveries and erasure treat it with the rows that it describes. Only restores, locks and listeners need an exception, which Turso's cursors already had |

The cost is that SQL clients can see the table. We first left it unguarded, and a check showed that a tool which drops unknown tables then gets a push
applied twice. The engine now refuses all but inserts there, so a mark moves by a `REPLACE`.

The prototype kept a mark and a list of rejections. But a client sets aside the entries that build on a rejected one, so numbers are skipped, and a
clone that sent a skipped number was told "applied". The home now records each skipped range, so its answer is true whatever clients do.

## Snapshots

| Option | Outcome |
| --- | --- |
| One read-only transaction | It ends after 5 idle seconds or 60 in all, which a slow phone exceeds |
| Spooling that transaction to a file | It needs disk on the edge for each download, and still has the 60 s |
| Pages at any LSN, and then the changes since the first | Chosen. It holds one page. The rows in between may break a unique key, so unique constraints come as indexes, which the client makes last |

A row with a NULL in its key can't be named by a change, so a change to one starts the snapshot again.

## Cursors are signed

A token without `--history` may not read records that are older than itself. With tokens of an hour, most pulls would have become snapshots.
A signed cursor proves that its bearer had the rows of that LSN. Netted changes show only present rows and the keys of rows that the bearer had, so they
leak nothing. The signature also covers the schema and the history, so one comparison settles every doubt about a cursor.

## Pushes of retired versions

They run under the oldest live version, by ids. The recorded effects of each later release say which columns it set or copied, and a rebuild's plan says which
it carried over unchanged. `Lineage` alone was not enough, since `price * 100` has the same inputs as `price`. Of 14 kinds of release in the test, four
take all four kinds of write, and two take none. The rule errs towards rejecting: a release that seeds one row rejects every late write to that table.

## What went wrong

- `INSERT OR ABORT` looked like the way to defeat `ON CONFLICT REPLACE`. It also overrides the `OR IGNORE` in the table's triggers, so only tables with such a clause get it.
- The first port of the protocol deleted by `key = ?`, and lost a row where the key's collation differed from its column's. The schema now gives the condition.
- Removing the call that only Turso's clients used renumbered the others between nodes. It stays, and is refused.

## libSQL's replicas

A replica asks for frames until it is told that there are none, so on a busy database the server must end a sync. It took any request within a second of the
fourth download for that sync's last, even if the sync had broken off and another had begun. Telling the two by their connection failed behind a proxy that shares
connections. [An open frame](bugs/libsql-sync-misleads.md) now gives the last request a number of its own.

A replica's script with a `PRAGMA` never leaves the client, and Python's `Connection.executescript` drops the `SQLITE_READONLY`. No server can mend or refuse that. Take two runs:

- **A.** A Python program loses the reply to its first `info`, connects again, syncs, runs such a script, commits and syncs. Its write is lost unless something is refused.
- **B.** A JavaScript program connects, syncs, reads and syncs. The manual promises to serve it.

Both send the same six requests, equal in every header and with no body. `promise_replicas_script_with_a_pragma_is_unseen_by_the_server` records and compares them, so a
client that begins to give itself away fails that test. We first thought the two clients alike without the lost reply. They aren't: JavaScript's asks for `info` twice, to choose its protocol.
Counting those would refuse a JavaScript client behind a balancer, and still serve A.

The server does choose the file. A writable one would take the script, and a later sync could then be made to fail. But JavaScript's scripts would lose their error, and a program that ends after its
commit sends nothing more. This argument has not been checked independently.

## Python's libsql

The setting is a row in the catalog, which finalizing gives to each app that exists. In an app's version it would have needed a release to change, and a node that can't reach
the catalog takes the client sooner than stop an existing app.

A script that failed in a transaction took the earlier writes with it, and a later script then committed alone. Scripts had been let through because SQLite itself
ends the transaction at `OR ROLLBACK`, after which they should commit. A query after the script now tells the two apart, and only the first kind has its scripts refused.
Our first try also refused scripts after one that left a savepoint open. Two existing tests showed that a program which runs only scripts then lost all of them in silence.
