# Whose push or cursor it is

A tester lost data in four ways with Turso's clients, and listeners in two. Each time the server took a number for an identity.

This is all that Turso 0.7.2 and 0.8.4 send, by `database_sync_operations.rs` and by their traffic:

| Request | It has | It lacks |
| --- | --- | --- |
| A pull | The revision, which is the server's own text | The client's id, and whether it has unpushed changes |
| The read of the cursor | The client's id | Its generation, and how far its changes go |
| A batch of a push | The id, the generation, the statements and the last change's number | The revision, and the first change's number |

## Where a batch starts

The server chooses where a push starts, by the cursor that it gives. It now gives an early one, and checks what comes again against a
digest of what it applied (`sync/src/trail.rs`). A file from a backup, which has used its numbers again, is then refused. A push that an abandoned one has
overtaken is recognised by its start, and that part is skipped. If it could also be the same edits made again, it is refused, and the next try starts at the true cursor.

| Option | Why not |
| --- | --- |
| Keep only the last push's digest, and give the true cursor | A file that was put back then sends nothing, and its client reports success |
| Always start at the generation's start | A client that never pulls would send ever more. So the start moves up after 64 KiB |
| Don't record the read of the cursor | A push's second batch then looks like the first of a file that was put back. Recording it costs one more small commit for each push |
| Apply a diverging file's changes | A `transform` that reads the clock diverges too, and its changes would be doubled |

A client that pulls after each push sends nothing twice. One that drops or renames a table between two pushes rewrites its earlier statements, and is told to pull.
The read of the cursor also waits for the write lock, as a test had shown a row inserted twice while an abandoned push waited for it.

A push now takes two records and three calls to the home, where it took one and two. On a busy machine, with test builds, the medians of three runs with each client were
17 to 38 ms for one row against 12 to 86 ms before, and 1.2 to 7.6 s for 20,000 rows against 1.3 to 7.7 s. The quietest runs put the cost at about 5 ms.

A seeded test of late batches found three orders in which earlier versions of the rule doubled changes. Each had assumed too much about where the next batch starts.

## Which database

The revision has the database's id, which settles pulls. A push has only the client's id, so its first one records a digest of that in the catalog, where it outlasts
an erasure. That costs a row for each file, up to 10,000 for a database. Later pushes find the id in their trail, and need no catalog.

## Which columns

After a pull the client writes its unpushed rows again by position. The revision has the file's version, and the layout of its own tables, and a pull that would
move or drop a column is refused. Added and renamed columns pass, as does a read-only token.

- Keeping the file at its old version unasked was rejected, since its pushes name no version and would run at the newest.
- A first version let a table lose its last column, because the client fails loudly on such an insert. But an update of that column bound its value as the row's key, and was lost in silence.
- The cost is that a file with nothing unpushed is refused too. Only the client knows, and a replay that fails leaves its connection broken.

## Listeners

An event's id has to be a bare LSN. Starting a new database above its namesake's LSNs would need the lake at every create. So a cursor that names no database, by its token or by
`db_id`, is refused if an earlier database of that name reached it. A node asks once for each database, and such a listener waits while the catalog is away.

A database that never reached the lake was made again at LSN 1 after a write-off, and a listener ended with `[2, 3, 6]` where the home had `[4, 5, 6]`. It now starts
in the lake and is recovered like any other, which skips LSNs. The second way of making it is gone.
