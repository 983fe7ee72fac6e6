# The engine

**Problem.** An edge holds up to 100,000 databases and has about 220 µs of CPU, over all processes,
for a write and its six reads. In the early prototypes a file and a connection for each database
cost 188 to 523 µs a write, a connection for each over a memory VFS 52 to 151 µs, and the `turso`
crate 400 to 470 µs. One connection for each *schema*, with the VFS switching pages beneath it, cost
about 7 µs. That is the design. Its risk is that tenants are one mistake apart.

## Figures

`cargo run --release -p tidewater-engine --example speed`: 20,000 databases in memory, a uniformly random
one for each request, rows of about 250 bytes with two indexes. Each figure is the median of 200,000
requests, from the request to the finished delta, in two runs on a shared machine with a load of 75 on
32 cores. The allocator's counter (below) came later, and is not in them.

| Request | µs | Delta, bytes | Row changes, bytes |
| --- | --- | --- | --- |
| Point read | 3.8–3.9 | | |
| Update of a text | 4.9–6.0 | 228 | 243 |
| Update of two indexed columns | 7.4–8.6 | 680 | 246 |
| Insert | 7.6–8.6 | 356 | 246 |

In a profile of the whole program `memmove` took 39% of the samples and SQLite's VM loop under 2%. With
hundreds of megabytes of pages, most that a request touches are likely to miss the CPU's caches. SQLite's change counter is held
still, which keeps the file's first page out of the delta of a write that doesn't grow the file.

## The engine writes nothing

It reads pages from its caller and returns a delta. A budget that runs out, a page that fails its
checksum, a lock that is held and an upgrade that is due all end the same way: the draft is dropped.
There is no undo path to get wrong. A test fails each page read of a request in turn, and checks that
the next run on that connection gives the same bytes as a fresh engine.

The inline budget counts VM steps, pages and bytes, not time, so that a seeded simulation replays.
One step can take as long as its value is large, so inline values are capped at 64 KiB, and "too big"
there means "over budget". (That cap corrupted FTS4, and is gone: see [limits.md](limits.md).)

## Who may share a connection

The key is a BLAKE3 fingerprint, the client's schema version, and the session's pragmas. The
fingerprint is stored in the database's first page, and is recomputed only after DDL.

- The prototype masked SQLite's schema cookie in the VFS. Here the cookie is *written* as the first
  bytes of the fingerprint. Nothing needs masking, and if the pool ever handed out the wrong
  connection, SQLite would see a different cookie and reload.
- A connection that ran DDL is closed rather than given a new key.
- `random()`, `changes()` and `total_changes()` are replaced with functions that ask the session.
- Most pragmas act when they are prepared, even under `EXPLAIN` or in a describe. So the authorizer
  makes SQLite ignore every setting, and the engine applies those that it allows.
- `ANALYZE` does nothing. Statistics would have to be in the fingerprint, and then no two databases
  would share a connection.

**A wrong guess.** We expected FTS5's cached *settings* to be the only state of its own that crosses
tenants, and put its config table in the fingerprint. The first seed of the random test then reported
a healthy index as corrupt. FTS5 also caches its index's layout, and checks it when a cursor opens or
a write begins; `PRAGMA integrity_check` does neither. The engine now opens a cursor first.

## Where the engine keeps its own notes

Own tables' ids and idempotency keys must commit, replicate and move with the database.

| Option | Verdict |
| --- | --- |
| A table named `sqlite_…` | Shows in `sqlite_master` and `table_list`, and some migration tools drop what they don't know |
| The same, hidden by rewriting queries on `sqlite_master` | A second catalog to keep right, and views get round it |
| A b-tree with no row in `sqlite_master` | `integrity_check` reports its pages as lost |
| A trailer after the last page | Moves, and so enters the delta, whenever the file grows |
| **A second SQLite file in extents among the first one's pages** | No client's SQL can name it, and the edge sees one run of pages |

These were weighed, not measured. The cost is one header page for each database, and one more page
read for each request. An app's database with no keys has no side file at all.

Expired keys are swept by sampling: keys are hashes, so each new one deletes the expired among the
next eight. That needs no index by time and no timer.

## A statement's memory

Replies, sorts, journals and captured changes each had a cap, but 2,000 columns of 8 MiB each did not:
one `SELECT` could take 16 GB. SQLite's heap limit is for the whole process, so it would fail a
neighbour as readily as the culprit, and it counts under a lock that all connections share. Instead the
node wraps SQLite's allocator with a counter for each thread, which is set at the start of a statement.
