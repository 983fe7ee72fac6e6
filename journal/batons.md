# Batons that the server doesn't remember

## The problem

Over HTTP, Hrana ties requests into a stream with a baton. libsql-server keeps each stream in
memory, and drops it after 10 idle seconds. That fits badly here:

- The early prototypes showed that the Python client holds a baton after plain reads, and keeps
  sending a dead one. An expired stream is a broken app until it reconnects.
- Any node takes any request, and homes move and fail over. State at one gateway would need sticky
  routing, and would die with that node.
- There are 2 million databases, and an idle client should cost nothing.

## Options

| | Idle cost | Survives a node's death | Catch |
| --- | --- | --- | --- |
| A table of streams at the gateway | Memory for each client | No | Needs expiry, which breaks Python |
| A table at the home | The same | Only if replicated | Reads would write |
| **The state itself, signed, as the baton** | None | Yes | Stored SQL travels with each request |

The baton is a format number, the database's id, a serial number, the session (the open
transaction's id, `last_insert_rowid`, change counts, pragmas) and the stored SQL, followed by a
keyed BLAKE3 hash. Only an open transaction has state on a server, at its home, where it has to be.

Opening one baton and sealing the next doesn't show above the noise: 13.1–18.4 µs a request with
them and 12.6–16.2 without (see front-door.md).

## What it is bound to

The hash also covers the URL in canonical form (name, moment, version) and whether the token may
write. The id inside is passed to the router, which runs the request on that database or on none.
So a baton can't cross to another database, to a later one with the same name, or between the past
and the present, and a read-only token can't commit a transaction that another token began. It is
not bound to the token itself, so that a client may refresh its token in mid-stream.

## What was given up

- Outside a transaction a baton can be replayed, as nobody remembers that it was used. That sends
  the same statements again, which its holder could do anyway. Within one, the home changes the
  transaction's id with each request (see review-against-specs.md).
- `store_sql` saves no bandwidth across HTTP requests. It still does inside one batch, whose stream
  ends with no baton.
- Stored SQL makes a bomb possible: one 1 MiB text named 10,000 times is 10 GB of statements. The
  expansion has its own limit, and a test.

A pipeline that breaks the protocol anywhere is refused whole. Running the rest, as is done after a
failed statement, could commit half of what the client meant.

## A transaction that the home has dropped

The home refuses every request that names a transaction it no longer has, so that the second half of
one can't run in autocommit. With the Python client that was a trap: it keeps its baton after an
error, so its `ROLLBACK` was refused too and the connection never worked again. Now a refused request
that starts with `ROLLBACK` is sent once more, on an empty transaction, and comes back with a clean
baton.

`@tursodatabase/serverless` does the opposite, and drops its baton on any HTTP error. An app that
swallows that error and carries on is then in autocommit, which the server can't see.
