# Sync with unmodified clients

Turso's and libSQL's sync clients download 4 KiB pages of a stock SQLite file. A home's pages won't do, as they hold every live version's columns
and pieces of deleted rows. What follows is from the clients' source (Turso 0.7.2 and 0.8.4, and libSQL's `sync.rs`) and from running them.

## Where copies live

Each database and version that syncs has a copy: an export under that version's schema, which then takes records from a follower. Copies on edges would
outlast an outage of the lake. But a client behind a balancer would download everything at each change of edge, and copies would take homes' disks. So they
live on the lake node that the database's name picks. Pulls therefore need the lake and a round trip to it. Pushes don't.

The copy's write-ahead log is never checkpointed. That tells which pages changed, and lets a download read an unchanging revision with no lock. Once the log
is as large as the file, both are folded into a new file. A record that the copy can't take exactly, which it checks by reading each row back, has it made
anew. That one rule covers retypes, dropped constraints and changes of key, and costs clients a download.

## What a copy must not show

- `secure_delete` clears deleted rows. Debian's older SQLite left pieces of 48 in 3,333 behind when it balanced trees, so a first version cleared each page as it was read. Ours leaves none, and a test keeps it so.
- Full-text indexes keep deleted words, so only a token for the whole past gets virtual tables.
- No client gets a revision from before its request. So partial sync gets all pages at once, and libSQL's export is empty.

## libSQL's generations

That client says only a generation and a count of frames, and moves on one generation at a time. Random generations, or a copy's id hidden in the count,
would mix two copies if a reply were lost or a file cloned. So the catalog gives each generation to one copy, which notes the revision for each count, and
repeats a page where two revisions would share a count.

A shared log of frames would let two connections sync one file, which now gets `WalConflict`. But each new client would replay the log, with its deleted rows.

## Pushes

The client's batch goes on after a failed step and commits its cursor, so the failed change is lost. It is rewritten as a chain. [Another entry](whose-push.md)
says how a push comes to apply once.

The client records every changed row, so its file has none of the database's triggers or foreign keys. A first version kept generated columns, and Turso then refused the whole
file. It also kept `NOT NULL` on a column that a later version had dropped, and no copy could be made.

## Measured

One run of a test build on a busy machine, over loopback, with rows of 400 bytes and one index. The first two columns are a bare `POST /pull-updates`.

| File | First pull, which makes the copy | Pull of one changed row, 8 KB | First sync in the four clients | Their edit and sync, median of 7 |
| --- | --- | --- | --- | --- |
| 53 KB | 17 ms | 3 ms | 0.06 to 0.4 s | 16 to 32 ms |
| 13 MB | 152 ms | 4 ms | 0.1 to 0.7 s | 18 to 37 ms |
| 126 MB | 1.7 s | 3 ms | 0.5 to 1.9 s | 12 to 27 ms |

A copy of a database that has just been written first waits a second or two for the lake.
